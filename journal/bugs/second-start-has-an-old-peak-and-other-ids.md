# A service's second start had an old peak, and other ids after a hook

**Found by** a tester of the latest fixes, a model.

**How it showed.** `memory.peak` began at the 60 MB of the last start's `/dev/shm`. With a hook, the command's first child was 4 and then 3.

**Cause.** The group was renewed before the mounts were emptied, and kept `most_file_bytes`. A hook takes its id before the command has begun, and runs in the first start only.

**Fix.** The group is renewed after the mounts, and forgets that figure. A hook and its descendants take their ids from a count of their own, from 20,001.

**Test.** `compose::services::a_starts_peak_has_none_of_the_last_ones_files_in_memory` and `a_hook_changes_none_of_those_ids`. Both fail without the fix.

**Cost.** None.

**Rejected, on paper.** To start a hook some tens of milliseconds after the command, as Compose does in effect. That would change what existing services find as they start.
