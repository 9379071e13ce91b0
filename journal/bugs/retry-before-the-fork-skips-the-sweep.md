# `retry` of a failure before the fork skips the sweep

- **Found by:** A tester of the fix for a failure before the fork, a model. It is older than that fix.
- **How it shows:** The trunk fails before the fork, and so does the branch of a sweep. With more patience `run` still fails that branch in the same way, under its drawn fault. `retry` of it says `fixed`.
- **Cause:** `Times::of` in `retry/shifts.rs` takes only written branches.
- **Fix:** None yet, and no code was tried. [The attempt for written branches](retry-of-a-failure-before-the-fork-never-heals.md) left this case out.
- **Test:** `reproducers/open/retry-before-the-fork-skips-the-sweep.sh`.
