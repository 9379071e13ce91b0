# A restarted service's children got new process ids

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** It is the rest of [the stale pid file](restarted-service-never-meets-its-stale-pid-file.md): a server that is the child of a shell never met its own. The tester also saw, by hand, that a mount which one start made was there at the next.

**Cause.** A new start kept the count of ids, and the trees of mounts and control groups. The count could not simply go back, since the kernel tells a caller's commands, hooks and tests apart by the id of their first process, which may have ended while its children live on.

**Fix.** Whatever names such a command now holds its id, as a session does its leader's. So each start of a container, also after a reboot, counts from the command's id again.
The tree of mounts is noted at each start and put back at the next, and the control groups are removed.

**Test.** `compose::services::each_start_gives_out_the_same_process_ids` and `a_start_has_none_of_the_last_ones_mounts_and_groups`. No Docker engine was run.

**Cost.** A service that trusts a stale pid file now fails, as under Docker. A caller's command that outlives the start keeps its ids, so others step over those.

**What failed, or was rejected.** A new mount namespace for each start, on paper. A caller's `exec` lives on here, and would be left with a working folder in no tree.
