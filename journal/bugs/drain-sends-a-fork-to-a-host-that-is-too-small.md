# A drain sent a fork to a host that was too small

- **Found by:** The author of [the checks for a batch's last moves](last-moves-ask-for-more-memory-than-a-host-has.md), a model, by reading. A second reader showed it.
- **How it showed:** A fork with 300 MiB of inherited files was stopped, saved and sent to a host of 250 MiB, which refused it. Several at once [killed an agent](drain-of-forks-kills-the-new-hosts-agent.md).
- **Cause:** Moves off drained and starved hosts were placed by `demand_of`, which left out `frozen_bytes`. It stayed open at first, since that figure is an upper bound and could keep a cluster from a host that would have taken it.
- **Fix:** Those files count, and the lower figure is tried only after a wait. [The design](../reserving-room.md) has the reasons.
- **Test:** [its reproducer](../../reproducers/mended/drain-sends-a-fork-to-a-host-that-is-too-small.sh).
