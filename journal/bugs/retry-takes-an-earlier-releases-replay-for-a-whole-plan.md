# `retry` takes a replay of 0ff946fc for a whole plan

- **Found by:** A tester of [the whole plan](../whole-plan.md), a model.
- **How it shows:** 0ff946fc replays a shrunk finding. `retry` of the replay's folder says `fixed` of half a fix, if the new file no longer draws the fault that the shrink dropped.
- **Cause:** That folder has no `plan.json` and no `finding.json`. Its episode, report and record have nothing that a plain run's lack.
- **Status:** Open. The only cure is to deny `fixed` to every folder of 0ff946fc, most of which do show their whole plan.
- **Reproducer:** `reproducers/open/retry-takes-an-earlier-releases-replay-for-a-whole-plan.sh`.
