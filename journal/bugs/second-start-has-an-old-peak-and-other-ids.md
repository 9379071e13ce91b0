# A service's second start has an old peak, and other ids after a hook

**Found by** a tester of the latest fixes, a model.

**How it showed.** `memory.peak` began at the 60 MB of the last start's `/dev/shm`. With a hook, the command's first child was 4 and then 3.

**Cause.** The group is renewed before the mounts are emptied, and keeps `most_file_bytes`. A hook takes its id before the command has begun, and runs in the first start only.

**Fix.** **Open.** There was no time for an attempt.

**Test.** Its script, in `reproducers/open`.

**Cost.** None yet.
