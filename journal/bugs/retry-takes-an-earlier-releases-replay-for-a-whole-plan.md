# `retry` takes a replay of 0ff946fc for a whole plan

- **Found by:** A tester of [the whole plan](../whole-plan.md), a model.
- **How it shows:** 0ff946fc replays a shrunk finding. `retry` of the replay's folder says `fixed` of half a fix, if the new file no longer draws the fault that the shrink dropped.
- **Cause:** That folder has no `plan.json` and no `finding.json`. Its episode, report and record have nothing that a plain run's lack.
- **Fix:** Only `plan.json` gives a whole plan. So no folder of 0ff946fc and no saved cluster can give `fixed`, though most do show their whole plan. One `run` of the old programs makes a folder that can.
- **Test:** `results_with_no_plan_never_show_a_fix`.
