# The steps of an upgrade opened a host that computes wrongly

- **Found by:** A tester, a model.
- **How it showed:** The manual's loop of `drain` and `--undo` over all hosts opened it. Runs of an episode that always fails passed again, 4 to 6 of 12.
- **Cause:** One request ended both the drain and the finding.
- **Fix:** `--undo` of a drained host ends only the drain, and prints the host as closed. An `--undo` that is repeated, also by a client whose answer was lost, still opens it.
- **Test:** `a_host_that_miscomputes_stays_closed_through_a_drain_and_a_restore`.
