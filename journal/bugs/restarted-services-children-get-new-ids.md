# A restarted service's children get new process ids

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** It is the rest of [the stale pid file](restarted-service-never-meets-its-stale-pid-file.md): a server that is the child of a shell still never meets its own. The tester also saw, by hand, that a mount which one start made is there at the next.

**Cause.** `renew_for_container` keeps the PID namespace with its count, and the trees of mounts and control groups.

**Fix.** **Open.**

**Test.** Its script, in `reproducers/open`, for the ids.

**Cost.** None yet.

**What failed, or was rejected.** Setting the whole count back was rejected on reading the code. The kernel tells a caller's commands, hooks and tests apart by the id of their first process, which may have ended while its children live on. Those need other names first.
