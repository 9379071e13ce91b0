# Second readings of the tests of `retry`, failures and searches

The reader was a model that wrote none of these changes. It read each, and ran the changed tests.

| commit | test | ruling |
|---|---|---|
| 82808d3f | the simulated retries that gain a `plan` | **As strict.** Their assertions are the same. Two name the plan that they were shrunk from, which the old code guessed. |
| 82808d3f | `retry_between` in `evidence.rs` | **As strict.** A planted bug that needs a fault no longer shows in a run with none. Only the file's own run is such a run. |
| 82808d3f | `a_retry_whose_new_programs_have_yet_to_end_does_not_blame_the_old` | **Stricter.** It requires `no_verdict` and the advice while runs are left, and still `too_seldom` for one run once all have ended. |
| 82808d3f | `a_sweep_keeps_no_written_branch_from_a_retry` | **As strict.** `run` of that file fails, so the old `fixed` was wrong. It still requires that all three trials pass, which needs the written branch, and `fixed` for that branch alone. |
| 542e8b6f, 902e38b5, d73b9546 | the deleted scripts of `reproducers/open` | **As strict.** They were expected to fail. Tests in `retries.rs`, `failures.rs` and `compose/templates.rs` have their triggers. |
| 041bdd62 | the four tests of moved lines | **As strict.** They keep their triggers, and require the place that is resembled. A fourth night requires that the same line is not new twice. |
| 19c354fe | `clean_search_is_checked` in `checks/run_rules.py` | **Stricter.** It allowed two exit codes, and now allows one. |
| 19c354fe | `a_search_in_which_no_fault_happens_is_no_pass`, `a_search_draws_signals_and_ports_and_shrinks_to_the_two_that_matter` | **A little looser.** A search whose branches were all lost or cut off exits with 3 too, and would have passed both. They now also require the reason. |
| d73b9546 | the model in `ledger/tests.rs` | **As strict.** It only passes one more argument. |
| 5a7af3a6 | `a_bug_that_moves_into_the_last_quarter_is_no_last_check` | **Stricter.** It gains the case at 190 s. |
