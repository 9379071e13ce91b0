# A cut that widens or flaps removes a living owner's cluster

- **Found by:** A tester of [a fix](owners-leases-stand-still-on-a-healthy-local-agent.md) for a cut-off leader, a model.
- **How it showed:** A leader with a local agent loses its other hosts, and some seconds later its callers too. After one lease, a living owner's cluster on the local agent is removed: `no cluster has the id`. 3 of 3 runs. A single cut that opens for half a second does the same, if a renewal gets through and no agent does: 3 of 6 runs, with a renewal every 0.3 s, and 4 of 12 with the Python client as it comes and a gap of 0.7 s. Before that fix the cluster outlasted both.
- **Cause:** One renewal put an owner on the leader's side for the rest of the cut, so it was blamed for any later silence.
- **Fix:** That part of the fix is undone. No owner's lease runs while callers' clusters are spared.
- **Weighed, and not built:** Counting an owner as on the leader's side only once it has been heard for longer than agents need to come back. That mends a flap, but a cut that widens cannot be told from an owner's death.
- **Cost:** [A dead owner's clusters stay](owners-leases-stand-still-on-a-healthy-local-agent.md) for up to ten minutes again.
- **Test:** `a_lease_stands_still_in_a_cut_though_its_owner_was_heard_in_it`. In the tester's script the cluster now outlasts the cut.
