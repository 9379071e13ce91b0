# A late failure of a sick host was upheld unjudged

- **Found by:** A tester of [the fix for forgotten failures](../failures-stand.md), a model. It was never released.
- **How it showed:** A host that lacked a program was cut off while a run failed there. It came back after the attempt had been given up, and its failure outranked the next attempt's pass.
- **Cause:** A failure that came late was put on the attempt's loss without its lookups.
- **Fix:** That of [the same bug after a restart](false-failure-of-a-sick-host-sticks-after-its-agent-restarts.md).
- **Test:** `one_that_comes_without_its_lookups_is_judged_by_the_files_that_it_missed` in `placing/tests/failures.rs`.
