# Workers that pile up behind a stalled disk fail the cluster

- **Found by:** A tester, a model.
- **How it shows:** A process that is killed for memory while it waits for a stalled disk keeps all its pages, but they no longer count, so workers that pile up behind a `stall` take the host's memory without bound, and the run ends as `cluster-failed` after four attempts.
- **Cause:** In crates/guest/kernel/src/cgroup/memory/mod.rs:152-158 counts only survivors, and killing.rs:24 waits a second for a victim. Nothing frees the space of a victim in an uninterruptible wait (machine/requests.rs:259), so the agent loses the member (crates/host/agent/src/part/turns/memory_use.rs:116). Read.
- **Why it is open:** No fix has been tried yet. The tester suggested this: memory that no longer counts must be free: take a victim's private pages at its kill, as Linux's reaper does. By reading, the same holds for any process that gets SIGKILL in such a wait, and for shared memory that only the dying map (doomed_bytes).
- **Test:** [its reproducer](../../reproducers/open/workers-killed-behind-a-stalled-disk-fail-the-cluster.sh).
