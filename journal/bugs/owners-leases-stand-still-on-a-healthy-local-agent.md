# Owners' leases stand still on a healthy local agent

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it shows:** Two hosts lose power together, one with a caller's cluster. A fork on the leader's own machine, whose lease of 2 s is never renewed, then stays, by the code for ten minutes. It keeps its memory and counts against its team's cap. Before that fix it was removed in time.
- **Cause:** `keep_watching_owners` in `clusters/owners.rs` stops every lease while `spares_callers` is set, and that is now set while local agents work too. It does protect an owner on the far side of a real cut.
- **Fix:** None. It is open, and was found too late for an attempt.
- **Test:** `reproducers/open/owners-leases-stand-still-on-a-healthy-local-agent.sh`.
