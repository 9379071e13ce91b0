# A full temporary folder stopped `collect`

**Found by** a tester of operations, a model.

**How it showed.** With the controller's `TMPDIR` gone, `collect` of a batch with over 4 MiB of reports failed with only `No such file or directory`.

**Cause.** A large reply had to go to a file.

**Fix.** If the file cannot be made or fills up, the reply goes on in memory, and the controller logs why. Past 256 MiB, which a piece of a batch's verdicts stays far below, it fails with an error that names the folder.

**Test.** `a_reply_is_whole_though_its_folder_is_gone_or_fills`.

**Cost.** Slow readers keep memory while the folder is unusable.
