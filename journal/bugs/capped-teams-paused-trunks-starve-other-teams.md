# A capped team's paused trunks starved other teams

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** A team with one core booted trunks until the host was full, and another team's episode got no place.
- **Cause:** A paused trunk uses no core, so it counted against nothing, and nothing made it give up its room.
- **Mended:** [Idle trunks give way](../forks-claim-room.md) to a batch with the better right, and boot again later.
- **Cost:** The boot is lost, so later branches may have another trunk than earlier ones, as after the loss of a host.
- **Test:** `teams::a_capped_teams_paused_trunks_give_way_and_still_get_their_verdicts`.
