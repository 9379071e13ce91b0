# Drains that follow a trunk keep it booting

- **Found by:** A tester, which was a model.
- **How it showed:** Three hosts were drained in turn, 2.3 s apart. A batch that takes 7 s gave 19 of its 20 verdicts, and after 70 s the last one's trunk was booting yet again.
- **Cause:** A trunk did not move. The drain waited until it had reached its fork, and then gave it up. With no `fork_at` nothing of it was stored, so the next host booted it from the start.
- **Fix:** A trunk moves as any cluster does. Its goal is in its snapshot, and its place among the replicas goes by its id, so neither needed code. It forks nothing meanwhile, and is given up only once a move has failed.
- **One waits:** The agent leads a run past the points that others share, and a new host would take the next of those for the fork. So such a trunk moves only after its last point.
- **Not chosen:** Forking on the drained host and moving the branches would keep that host for the whole of a large sweep.
- **Test:** `moves::a_trunk_moves_both_on_its_way_and_at_its_fork`. The controller's test of a trunk on a drained host now has its move fail first, and asserts what it did before.
