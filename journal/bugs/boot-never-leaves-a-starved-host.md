# A boot never left a starved host

- **Found by:** A tester, a model.
- **How it showed:** On 44 hosts, one with 2% of a core held seven boots, and so a batch of 1,056, beside 300 idle cores.
- **Cause:** A base run that is on its way to a point that its host will cache refuses to move, and the leader only asked again.
- **Fix:** It boots again on an idle core. See [the rule](../void-runs.md).
- **Test:** `a_boot_that_cannot_move_starts_again_on_an_idle_core`.
