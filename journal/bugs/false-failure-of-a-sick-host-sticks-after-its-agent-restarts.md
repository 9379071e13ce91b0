# A sick host's false failure stuck after its agent restarted

- **Found by:** A tester of [the fix for forgotten failures](../failures-stand.md), a model. It was never released.
- **How it showed:** A run failed for a program that only its host lacked, and the agent was restarted while no controller led. The next attempt passed, and the verdict was `fail`.
- **Cause:** The run's lookups travelled beside its failure, but were in no file and no stored record. So a failure that outlived its agent or its leader, or came late, was never judged.
- **Fix:** A failure has the paths that it missed, wherever it is kept. Before a later attempt ends, the hosts are asked for those, and the failure is void if most have one.
- **Test:** `one_that_comes_without_its_lookups_is_judged_by_the_files_that_it_missed` in `placing/tests/failures.rs`.
