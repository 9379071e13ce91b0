# An altered upload was never replaced by a good one

**Found by** the tester of the clients, a model.

**How it showed.** One byte of a stored upload changed, and every run with those files was `cluster-failed`.

**Cause.** Asking whether a file is there looked only at its date.

**Fix.** The controller hashes each file as it serves it, and reads one of up to 16 MiB when a caller first asks for it. A damaged file counts as missing, so callers send it again and batches wait. An agent reads a download to its end even if it does not parse.

**Test.** `an_altered_file_counts_as_missing_until_it_is_sent_again`.

**Cost.** Each controller reads each small upload once more. Not measured. The run that first meets a damaged file of over 16 MiB waits until another sends it.

**What failed, or was rejected.** Deleting the object would destroy one that is still being copied back.
