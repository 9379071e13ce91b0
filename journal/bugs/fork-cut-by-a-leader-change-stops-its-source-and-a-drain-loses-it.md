# A fork that a change of leader cut short stopped its source, and a drain lost it

- **Found by:** A tester of the farm under faults, a model.
- **How it showed:** The controller restarted during a fork of 110 copies. The source took no `resume` and no move for 65 s, so SIGTERM of its agent failed it beside an empty host.
- **Cause:** Nobody released the source's stop, whose lease grows with the number of copies.
- **Fix:** An agent ends a stop when the link that asked for it closes. That is an early end of its lease, which forks, saves and moves must already allow for.
- **Test:** `a_fork_whose_leader_dies_leaves_its_source_free_to_move`.
- **Cost:** A fork or a save whose link breaks and is back at once may fail, where it could have gone on.
