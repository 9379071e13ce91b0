# `exec` passes on the answer of a cleaned member of another host

**Found by** a tester of [the checks of seals](exec-in-a-cleaned-cluster-passes.md), a model. It is open.

- **It shows** in a cluster on two hosts. A cleaner takes a failing test from the server's host, and a command on the other host asks that server and exits with 0.
- **Cause:** Only the part that has the command checks its seals before the exit code leaves.
- **Narrowed:** A paused cluster fails just after that. A running one used to stay healthy until its end, and now fails at its next [routine check](closing-connections-stalls-a-cluster-with-many-folders.md).
- **Left to try:** Have each exit code wait for a stop at which every part has checked. That costs each `exec` two crossings between hosts.
- **Test:** `reproducers/open/exec-passes-on-a-cleaned-member-of-another-host.sh`.
