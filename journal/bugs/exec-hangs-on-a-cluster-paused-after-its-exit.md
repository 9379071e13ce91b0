# `exec` waited on a cluster that was paused after its command's exit

- **Found by:** A tester of [`exec`'s wait for children](exec-drops-output-that-goes-through-tee.md), which was a model. That fix brought it.
- **How it shows:** A command exits, and leaves a child that holds its output. Within 2 s the cluster is paused, or reaches its `--until`. `exec` then waits for the next `resume`, where 82a61bc had returned.
- **Cause:** The 2 s are cluster time. A command that still runs waits at a pause in the same way.
- **Considered, and not built:** The agent knows the exit code, and could end the channel at a pause. A short pause would then cut a `tee`'s output with exit code 0, which is the bug that the wait mends.
  A wait loses nothing, so we kept it, and did not undo the fix. A daemon whose output is redirected is never waited for.
- **Fix, later:** With [real pipes and one wait](../exec-pipes.md), time in a pause counts in real time. A short pause cuts nothing, and a long one is told.
- **Test:** `exec_output::a_cut_is_told_whatever_makes_it`.
