# On a kept trunk, a late member's new files all had one time

**Found by** the tester of kept trunks and searches, a model.

**How it showed.** `make` did nothing, and an old build of a check passed. `--fresh` failed.

**Cause.** The kernel cut each file's time down to the cluster's date, which on a kept trunk is that of its boot.

**Fix.** Files of `files` and images keep their times, as the manual already said. A file from the cluster's future is what Linux shows with a slow clock.

**Test.** `kept_trunks::a_late_members_file_that_is_newer_than_the_fork_boots_again_unless_the_date_is_set`.

**Cost.** With a `date` in the past, programs such as `make` may warn of files from the future.

**What failed, or was rejected.** Cutting times down to the member's start would still flatten them in every episode that sets `date`.
