# Episodes that shared a boot were judged by the first one's `start`

- **Found by:** The tester of verdicts, a model.
- **How it showed:** An episode whose member started after its verdict passed, and a sound one was `incomplete`. 9b1f49ad was right.
- **Cause:** A continuation renewed its late members, but not their lives, which came with [the ledger](../ledger.md).
- **Fix:** It renews those too.
- **Test:** `each_episode_is_judged_by_its_own_late_members_start`.
- **Cost:** None.
