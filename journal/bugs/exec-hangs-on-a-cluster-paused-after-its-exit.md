# `exec` waits on a cluster that is paused after its command's exit

- **Found by:** A tester of [`exec`'s wait for children](exec-drops-output-that-goes-through-tee.md), which was a model. That fix brought it, and it is open.
- **How it shows:** A command exits, and leaves a child that holds its output. Within 2 s the cluster is paused, or reaches its `--until`. `exec` then waits for the next `resume`, where 82a61bc had returned.
- **Cause:** The 2 s are cluster time. A command that still runs waits at a pause in the same way.
- **Considered, and not built:** The agent knows the exit code, and could end the channel at a pause. A short pause would then cut a `tee`'s output with exit code 0, which is the bug that the wait mends.
  A wait loses nothing, so we kept it, and did not undo the fix. A daemon whose output is redirected is never waited for.
- **Script:** `reproducers/open/exec-hangs-on-a-cluster-paused-after-its-exit.sh`.
