# Second readings of the crates' moves and of the last bugs' tests

The reader was a model that wrote none of these changes. It read each, and ran the changed tests and those of the crates `world`, `import` and `last-words`.

| commit | test | ruling |
|---|---|---|
| 50f011b2 | `results_with_no_plan_never_show_a_fix` | **Stricter.** Both folders must give `fixed` while they have `plan.json`, and neither may without it. |
| 23cca7ee | the two crash loops that were `fail` and are `incomplete` | **As strict.** Each trigger stays, is still no pass, and must give the same words. Each test gains a case that must still be `fail`. |
| 23cca7ee | `test_a_slow_loop_counts_from_its_third_error_even_under_a_fault` | **As strict.** The run of 360 s passed and now fails, by the new rule that pytest counts every error. A new run of 250 s keeps the side that must pass. That rule can fail a client that exits at each fault and has not recovered by the test's end, and the manual says so. |
| 312b510e | `cgroup_refusals.c`, `memory_kills.rs` | **Stricter.** They only gain cases. |
| 312b510e | the script of a copy that dies with its victim | **Stricter.** `cgroup_copies.c` has its `sendfile` and six other ways of copying, and Linux judges it. |
| 312b510e | the script of scattered shared memory | **As strict.** `cgroup_scattered.c` has 14,000 places and bounds the stores' time. It takes the best of eight rounds, but the bug slowed every round. |
| 89654d29 | the script of a loop among frequent faults | **As strict.** `test_errors_count_though_a_fault_came_in_each_run` has a fault in each run, and both sides. Its fault is a throttle, where the script relaunched another service. The rule looks at neither. |
| 89654d29 | the script of a service that needs the tests | **Narrower than the script.** That called only a pass right. The test has its trigger and requires `incomplete`, and a pass with `may_crash`. So the false `fail` is gone, and the run still needs that key to pass, as the manual says. |
| 129f1297 | the script of an old replay that `retry` took for a whole plan | **As strict.** The test takes `plan.json` from a shrunk folder and from a plain one. It has no replay's folder, which the code no longer tells from those. |
| 8fc47e1b | the script of an old JUnit file behind a link | **Stricter.** The test has three kinds of link, and requires that a changed file is the cause. |
| 264bb0d6 | the superseded batch's exit code | **As strict.** It is 4 for 3, with the same words. |
| 264bb0d6 | `replace_a_leader` | **As strict.** It waits until the follower names its leader, where it waited for a readiness that was untrue. Its assertions are the same. |
| 9b60fb03, a4590ae6, 0ea19f55, 59e45a41 | the moves to crates | **Nothing is lost or looser.** The names of all test functions are the same before and after each, but for one that 0ea19f55 adds. No assertion changed, apart from one sample's path. |
