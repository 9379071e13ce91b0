# `retry` tore a zone's fault across zones

- **Found by:** A tester of the farm under load, which was a model.
- **How it showed:** A fix that keeps a copy in another zone got `still_fails`, 3 times of 3.
- **Cause:** Single members changed places by their table alone.
- **Fix:** Where faults hit several members of a zone, whole zones change places. A shrink changes places only within a zone. Allowing a retry only that was passed over, since it would miss the leader in half of all runs.
- **Test:** `retries::the_loss_of_a_zone_follows_the_leader_as_a_whole`.
- **Cost:** Unlike zones cannot change places, so the old programs fail less often there.
