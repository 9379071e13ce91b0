# A caller's fork stands still behind any branch

- **Found by:** A tester of [the fix for starved branches](branches-starve-for-ever-behind-a-callers-fork.md), a model. That fix names it as its cost.
- **How it shows:** On a host that is short of memory and runs a batch's branches, `exec` of `echo` in a caller's fork took 4 s, and `sleep 1` had not ended after 20 s. Before that fix it depended on which had the lowest id.
- **Cause:** `spared` in the agent's `shortage.rs` always chose a batch's copy, and copies take no turns.
- **Fix:** One copy of each kind goes on, and a shortage begins while the largest of each kind still fits a second time.
- **Cost:** Copies stand still sooner where both kinds run. Sparing two in room that is kept for one was weighed before, and would have turned a wait into a kill for memory. A second caller's fork still waits for the first.
- **Test:** `reproducers/mended/callers-fork-stands-still-behind-any-branch.sh`, and the unit tests in `shortage.rs`.
