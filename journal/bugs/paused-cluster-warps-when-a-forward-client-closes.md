# A paused cluster warped when a `forward` client closed

- **Found by:** The tester of the fixes to the farm, a model.
- **How it showed:** It went from 5 s to its next timer, or to its limit.
- **Cause:** [A deserted connection](closed-connection-holds-for-ever.md) let go of its hold before the cluster had paused again.
- **Fix:** It holds until then, as one that closes does.
- **Test:** `a_paused_cluster_does_not_warp_as_its_client_closes`.
