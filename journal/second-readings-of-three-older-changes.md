# Second readings of three older changes

A review found that these three changes to tests had no sound ruling. The reader was a model that wrote none of them.

| commit | test | ruling |
|---|---|---|
| 4712e806 | `a_bug_that_moves_with_no_line_is_found_wherever_it_goes` | **Looser.** It moved a planted bug from 190 s to 140 s, out of the run's last quarter, where `retry` then gave a false `fixed`. The case at 190 s is back, in the test of the last quarter. It requires `no_verdict` and not `still_fails`, which is all that `retry` now claims for so late a fault. |
| be1acdc5 | `_effect` in `checks/sweep_rules.py` | **Stands.** A partition, link or throttle of a member that is down does nothing, so the old rule could blame a right answer. Either outcome is accepted only if an earlier fault stopped a needed member, and the outside record has heard nothing from it since. A throttle of a member that stays dead must now be `missed`, which is stricter. |
| e43a0758 | the reproducers' limit, from 420 to 900 s | **Stands.** The limit is no bound of the product's: a script that reaches it has no result, and fails either way. Scripts that test a promise of time have their own bounds, which did not change. The same commit gave one script four times the work. |
