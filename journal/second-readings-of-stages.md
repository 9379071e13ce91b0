# Second readings of the tests of stages

The reader was a model that wrote none of these changes. It read each, and ran the changed tests. It did not run `checks/power_loss`, which takes ten minutes.

| commit | test | ruling |
|---|---|---|
| 831bc8a2 | `the_boot_depends_on_the_nodes_and_not_on_what_is_installed_or_tested` | **As strict.** It asks the same of the first stage's key as it did of the trunk's. |
| 831bc8a2 | `a_step_sees_only_its_inputs_unless_nobody_has_named_them` | **Stricter.** It compared one set of files for all steps. It now has each machine's own, and which steps are kept. |
| 7d8cf44a | `prefix` in the tests of `warmth.rs` | **As strict.** It makes the same points with a constructor. |
| bdebffd9 | `faults_branches_and_sweeps_share_the_stages` | **Stricter.** It is renamed, and gains a single branch with its replay. |
| a53f38a4 | `a_sweep_lays_its_faults_over_each_test_and_a_failure_shrinks_and_retries` | **As strict.** Only the order of its two tests changed. In the old order it had not ended after 98 s, and it takes 25 s in the new. The likely cause is as documented: a search runs the whole command, and its faults are over before the calm test is. |
| 0d7933f4 | `checks/power_loss`, whose `busybox wget -T` became `busybox timeout 3 busybox wget` before it was committed | **As strict.** Debian's BusyBox 1.35.0 does die of SIGSEGV with `-T` on Linux, against its own `httpd`, and the new form gets the page. `timeout` bounds the whole request, and `-T` only each wait. The first form is in no commit, so that nothing else changed is the author's word. |
