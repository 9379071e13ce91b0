# `retry` never undoes a trunk's later fault

- **Found by:** The tester of [the fix for later faults](retry-says-fixed-though-a-later-written-fault-still-fails.md), a model. That fix brought it.
- **How it shows:** A trunk fills a disk from 1 s to 9 s, and again at 15 s. Its branch frees it at 22 s. The old driver fails at 6 s. `run` passes the fix, but `retry` keeps the disk full for good, and says `still_fails`. Before, it said `fixed`.
- **Cause:** The failure came [before the fork](retry-of-a-failure-before-the-fork-never-heals.md), so `plans_like` in `retry/shifts.rs` offers the trunk's plan alone. `Times::of` used to skip that as already run. Now it keeps it, since one of its faults had not begun.
- **Before the fix:** Running the branches in place of the trunk's plan mended it, but gave [a false `fixed`](retry-heals-what-a-search-never-does.md), and was undone with [the second attempt for a failure before the fork](retry-of-a-failure-before-the-fork-never-heals.md).
- **Fix:** [The whole plan, and one run of the file](../whole-plan.md): the trunk's faults never run without their branch's.
- **Test:** `retries::a_branch_undoes_its_trunks_faults_and_any_failure_in_it_counts`.
