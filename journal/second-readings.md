# Second readings of changed tests

Every change to an existing test from 9b1f49ad to f5a7ae04 but for the reader's own, with a ruling. The reader was a model that wrote none of them.
It took the authors' lists, and then every hunk that removes a line from a test or adds one inside it, test modules and deleted files included.
Rulings come from reading, unless they name a run.

"Mixed" marks a change that was not in a commit of its own, and "unlisted" one that its author had not put up for a ruling.

## Looser

| commit | test | ruling |
|---|---|---|
| def2b1fb | the probes of `checks/` | Their slow disks became `optional`, as a probe flushed only by chance. So a pass no longer had to have those faults. **Made strict again:** each probe flushes as it boots. |
| ec9753b9 | `snapshot_examples` | All drawn faults became `optional`, where half were. Most may now rightly be owed, but the signal to the timer had to find its process, and always can. **Made strict again** for that. |
| 5ca6a4f1 | `no_leak` in `checks/` | A revocation is now a record that stays, so the old rule was outdated. The new one excuses any number of keys of that form, and does not compare them with the tokens revoked. **Stands, slightly looser.** |
| daf1e210 | `a_line_that_the_verdict_cuts_short_is_no_pass_once_it_shows_a_broken_assertion` | Mixed, unlisted. It took out a `NaN` that 8f99a71d had put in, so the test is that of 9b1f49ad again. **Stands.** No test now cuts a line within `NaN`. By the code, that line is unsound, so it errs towards `incomplete`. |

## The old test expected a bug

| commit | test | ruling |
|---|---|---|
| 0e13c963 | `the_fallback_sdks_files_take_assertions` | Right. It required a false assertion to pass. It still shows that the file keeps its text, and a new test requires the failure. |
| 088566a3 | `a_sweep_is_no_pass_if_a_kind_or_a_process_never_acted`, `a_batch_names_its_sweeps_that_are_no_pass` | Right, and stricter. The old sweep stays as a case that must fail. 32 passes became exactly 16 passed and 16 untried. |
| 39c44b16 | `the_undoing_of_a_drawn_stop_leaves_a_guests_stop` | Right. The replay of an untried branch must exit as its run did. Still an exact code. |
| b4dcbd78 | `only_a_temporary_farm_gets_used_to_less_room` | Mixed. Rightly deleted with the forgetting that it pinned. `nor_does_a_long_shortage_cost_a_temporary_farm_one` requires the opposite. |
| d6017575 | `each_test_that_a_runner_names_is_a_failure_of_its_own` | Right. A test that the old programs also fail is no new failure. Still an exact code, though 3 is `no_verdict` as well as `too_seldom`. |
| e8c0cb8f | `a_daemon_outlives_its_output_and_whole_output_has_no_notice` | Right, and stricter. Cut output must exit with 3, and the notice is still checked, on a silent daemon. |
| 28cc4bb0 | `a_server_that_speaks_on_an_idle_connection_holds_the_cluster_again` | Right. It required a warp over a server that had stalled in mid-request. Same assertions and times. |
| 3731efd7 | `a_fault_that_can_do_nothing_says_so` | Right, and stricter: `incomplete`, with the same notices. |
| def2b1fb | `test_overrides_and_every_kind_of_fault_reach_the_report` | Right. Its disk fault meets nothing. Exact outcome, reason and faults. |
| b4e69735 | `a_crash_of_a_member_that_is_still_crashed_says_that_it_did_nothing` | Right, and stricter: `incomplete`, with the same notices. |
| ba52d2d8 | `each_branch_is_counted_once_under_how_it_ended` | Right. A run that ended before its fault was counted as passed. |

## Outdated by a change of design, or wrong in itself

| commit | test | ruling |
|---|---|---|
| ae9cfd49 | `steered_work.c` | Right. Its two branches do not cost the same, and the bound is still 90%. Nobody has shown that it still catches the planted fault. |
| 34c77b13 | `writes_share_an_entry_in_order_and_a_lone_idle_leader_writes_nothing` | As strict. A snapshot has a twin, and the count is exact. |
| 34c77b13 | `a_restore_changes_nothing_unless_its_backup_is_whole_and_the_farms_own` | As strict. A killed restore keeps the state, and the test collects a batch from it. The refusal has a test of its own, for an empty store. |
| 3731efd7 | seven of `compose::services`, and `an_images_own_health_check_serves_unless_the_service_changes_it` | As strict. They spell out the default duration, which alone is no longer a check. |
| 3731efd7 | `a_frozen_member_holds_up_no_other_and_a_power_loss_takes_only_its_locks`, `a_guest_can_ask_for_these_faults_too_and_they_replay_exactly` | As strict. One fault in each is `optional`, which waives only what was not owed before. Their assertions are unchanged. |
| 3731efd7 | `a_line_acts_only_once_it_has_ended_or_its_file_is_closed` | Stricter: the cut must drop a packet. |
| 3731efd7 | two of `verdicts` | As strict. An exact reason gained its advice, and `incomplete` became `untried` for a sweep. |
| ba52d2d8 | two more of the simulated search | As strict. The stand-in agent says `untried` as the real one does, and the assertions are unchanged. That decision is now tested only end to end. |
| ec9753b9 | `a_command_starts_within_5_ms_of_its_boot_and_before_the_next_start` | As strict. The run waits for the later member, within the same bounds. |
| 833fa26a, 66f88745 | `under_every_kind_of_fault_it_has_the_digest_of_an_unmoved_run_and_replays_from_boot` | As strict. Its throttle and slow flush are `optional`, and were not owed before. That shows an old gap: its judge never flushes, so no move meets a slow flush there. |
| 75036b71 | `a_cluster_is_as_large_as_its_guests_and_what_the_agent_keeps_for_it` | As strict. A pass now needs its late members to start. They still start after the fork, where the size counts. |
| 6c3d199c | `exclusive_creations_appends_and_locks_each_have_one_winner_across_a_partition` | Stricter. It has its 30 rounds again. |
| def2b1fb | a session's fault in `checks/` | As strict. It sets what is in force already, so it is rightly `optional`. |
| f98d6d7b | `Scratch::command`, `checks/farm.py`, `reproducers/nodes.py`, two mended scripts, a Python test | Mixed, forced by `--new-farm`. Every end-to-end command and every controller of the check now has the flag, so their refusals hold in spite of it. `farm_identity` tests its absence. |

## Tests that were themselves new since 9b1f49ad

| commit | test | ruling |
|---|---|---|
| 33320a31 | `nor_does_a_long_shortage_cost_a_temporary_farm_one` | As strict. The shortage still outlasts 10 s, and the large episode still needs three attempts. |
| 94413048 | `the_pieces_of_a_line_have_whole_characters_and_all_but_the_last_say_that_it_goes_on` | Mixed, unlisted. It drops the cases with an empty write, which have no character to cut. Lines that fit in one piece are still among the rest. Stands. |
| b33086ad | `setup_twins` | Stricter. It prints the whole folder where it named one file. |
| 9ff93865, 1fc100e0 | `move_faults` | As strict. It moves again only if a move ended before the fault could be set. Every case must still be reached, and none that fails is tried again. |
| 91db39da | `each_service_must_start` | As strict. Its old trigger is now refused before the run, which bbb982fd tests. Same outcome and reason. |
| a35abd32 | `a_loop_that_counts_far_up_its_stack_replays` | Rightly replaced, since by its author's run it passed without the fix. Its case stays in the test beside it, with 4 in place of 16 for one size. |
| e981955d, 04d07a4e, 5894b8e8 | `why_and_retry_go_by_the_finding_whatever_is_muted`, `a_guests_fault_is_owed_too_unless_it_is_optional_or_was_so_already`, `readers_of_a_live_cluster_hold_up_nobody_else` | Mixed, unlisted. Each gains a case. |

## No change in what is required

All but one of these are mixed.

| commit | change |
|---|---|
| 57f296a1 | The set-up of `a_team_with_a_trunk_in_each_of_many_batches_still_gives_up_cores` moved to a helper, unchanged. |
| 39272d10, 1cb8bf95, 82bbe098, bbb982fd | Rows or cases were added: to the table of rights, failures' signatures, unsound places and refused Compose files. The pipe's dying writer became an iterator. |
| 350ab862, 66045297, 39272d10, ffdf5eee, b4dcbd78, 37473940, 00d0141e, f98d6d7b, d0aae168, 6d9cb831, 2de1385e, 1cb8bf95, 386ebacb, 9993aa2e, 430568fd | Forced by a changed type, a signature or a lint. |
| 02994638 | In a commit of its own. Known issues must be in the README, which is stricter. |
| caee131b | Unlisted. `those_of_glibcs_linker_are_found` went with the code that it tested. |
| b4dcbd78, f98d6d7b, 9993aa2e, f3a5b9b2, ad6ac66a, ba9dbab7, 556f9634, caee131b | Each deletes the script of an open bug that it or a commit beside it mends. The reader did not rerun those scripts. |

## The second reader's own changes

Another model, which wrote none of these, read them.

| commit | ruling |
|---|---|
| 1001cc94 | The old rule asked for `pass` of branches whose faults met nothing, which was the bug. The new one works that out from the guests' own lines, and has planted faults in both directions. `same_as_stock_clock` no longer tells the two apart for charged sweeps, whose draws differ. Both were `pass` before, so nothing is lost. **Stands.** |
| d1b35c92, 2e88404f, f4d9e870, 62cca7e0 | Each puts back what had been loosened. **Stricter.** |
| aeff20c9, 455a1d0d, 77fec175, 0a85cdea, 34cc7751 | Each adds a demand, and drops none. **Stricter.** |
| 97d45a1f | Tests that measure time get cores of their own, with the same bounds. They no longer try a crowded machine by accident. **Stands.** |

## Later changes

Two further models, which wrote none of these, read them. They ran none of the tests.

| change | ruling |
|---|---|
| c033ade5, the healed node of `pods.py` | The old bound was wrong by Kubernetes' source. The first replacement allowed 115 s, and the reader asked for 90 s from the heal. ff9c39a8 does that. |
| ff9c39a8, the Service of `pods.py` | The test was wrong, and the right node must still answer within 10 s. The reader corrected the author's reason: the nodes have a default route, and it is the gateway that answers. **Stands.** |
| 86845c2e | It strengthens a test that had passed without its fix. **Stands.** |
| the test that replaces the script of `deadlock-on-a-shared-volume-hangs` | The script is wrong: the reader saw `perror` change `errno` on Linux. The test demands exactly one refusal in each of six rounds. **Stricter.** |

The two commits that only let tests start, 662507d2 and 64fbfeb8, are read below.

## From 2e82ad86 to 3f3a7a9d, and four earlier commits

A model that wrote none of these read them, in the same way as the first. It ran none of the tests, and none of the deleted scripts.

| commit | looser | ruling |
|---|---|---|
| 9286c6d6 | every farm has four cores | That also thins the load of the fault checks in `checks/`. And such an agent lends no core, so a borrowed one meets no fault. **Made strict again** for `checks/` by af4debc4. The other suites keep four cores. |
| bb43b703 | work against Linux | The lower bound is stricter. But the upper one is on the quickest of three tries, so a stop of the host may show on the clock in two. d00b1193 bounds the slowest too, at 2.5 times undisturbed work or 1.7 times Linux's slowest. That catches a whole stop. **Stands, slightly looser.** |
| 409a9c8f | `spread-pauses-pass-a-millisecond.sh` | It timed out and became a benchmark with no bound, though its bug has cases left. **Made strict again:** 310bb4cf brought it back, and 15fcfeaa its sixty clusters. It needs luck, so it may pass or fail. |
| 80ed91dd | `a_server_that_speaks_on_an_idle_connection_holds_the_cluster_again` | The server closes as soon as it has spoken, so it would pass if only a close ended the idle spell. **Made strict again** by 26671ed5. |
| d9855940 | `a_steered_failure_comes_back_however_long_its_program_takes_to_draw` | Mixed, unlisted. Eight gates became five, which one branch in 1,024 passes with no steering. **Made strict again** by dc2ad7d3. |
| 0b85f8a7, 7cc1cf54 | the detached search, and those by coverage | They inflict no fault on the farm, and their bounds measured the host. They no longer catch a search that is merely slow. d00b1193 allows four times the usual branches. **Stands, looser.** |
| c6d82529, be5425e7 | the runner's settings | Fewer tests run at once, and the heavy ones are hung after 30 or 60 minutes, not 10. A hang is still caught, and a slowdown only later. **Stands, looser.** |
| 87cc830c | `hold-is-lost-on-a-slow-store.sh` | Deleted as mended. Its successor stalls the grant, so no test shows that a renewal waits for no commit. **Stands, slightly looser.** |

| commit | the rest |
|---|---|
| b840dc96 | It expected the bug. It now requires the refusal, and keeps both old checks. **Stricter.** |
| 93308c0b, 36a6fa77, 6efabd96, 37d5e99e, e23b0d3c, c9b598e2, 450e8825 | Cases or assertions were added. **Stricter.** |
| b2d34e33, f38c6705 | New tests: the first had passed without its fix, and the second now exits with 9 if its signal is dropped. **Stricter.** |
| 473bc29e, 327ee567, 38323d25, the rest of 80ed91dd | Their set-ups leaned on bugs. The assertions are the same, and other tests require the new outcome of each old set-up. **Stands.** |
| 834b1eaf, c14a513e | A process is stopped while the fault is set up. Same fault and assertions. **Stands.** |
| fcac37c6 | The test is of a store that is emptied, and now always gets one. By hand, the reader deleted one older entry under a lone leader: it went on, wrote a snapshot, and had every batch after a kill 40 s later. **Stands.** |
| c9ed30c0, c1f87cd0 | Charged clusters have no lanes, and the checks of strides went with their code. Borrowing has the same assertions with free computing. **Stands.** |
| d3fe0c7c | A spread cluster takes a core for each part, which is a fix's recorded cost. The hosts are as full as before. **Stands.** |
| 1946e7c2 | New tests. Two trunks still exceed the cap, and the bound is the same. **Stands.** |
| 19f04db8, 93308c0b, e23b0d3c, 87cc830c | Five scripts of open bugs are narrowed to what is left of them. **Stands.** |
| 87cc830c, 19f04db8, 93308c0b, e35fc306, ba4b5d57, 450e8825, 37d5e99e | They delete the scripts of mended bugs, each of which has a test. **Stands.** |
| 87cc830c, 04eb4c5c, 5d736910, ba4b5d57, 01ba0ea1, 5ff6d1d3, 4f27e828 | Forced by a signature or a lint, or moved to a helper. **Stands.** |
| 5dcf66d9, 385ec882, 3de51a5e | Cases or demands were added to new tests. **Stricter.** |
| 4712e806, 58d5e3fe | A warning that says "failed" is part of a cause again, which the same test now requires. **Stands.** |
| 1ecda67f | The new test of turning away a copy's agent went with that rule, which was undone. An open script must now pass. **Stands.** |
| 8eb51ee9, 3bdf420b, fc5e090c, 27b51112 | The first, mixed and unlisted, deletes two scripts whose bugs 4342b1b6 mends and tests. The others change a comment, an import and a field. **Stands.** |
| c178d138, 45bb196e | In existing tests they change only imports. **Stands.** |
| 662507d2, 64fbfeb8 | The controllers of three tests get `--new-farm`, a follower among them, and five scripts find the project's Python. **Stands.** |

## From 8801d050 to 60a90408

The reader was a model that wrote none of these, and it worked in the same way as the first. It ran none of the Rust or Python tests.
It ran the scripts that were deleted or narrowed, as they were at 8801d050, on a release build of 8c1e1681.

| commit | looser | ruling |
|---|---|---|
| 89319b6e | the seeds of tests' episodes | Mixed with its hook in the controller. No assertion changes, but the runs of CI now all try one sample. See below. **Stands, looser over many runs.** |
| 1683b734 | searches whose finding a test looks at | No assertion changes, but they get one seed, free computing and, but for one, one job. So no search by coverage was charged, and no test replayed what a charged or a parallel search found. **Made strict again** for those by e4d5f79c. The other searches still try one sample, and the tutorial is not run quite as it is written. **Slightly looser** for these. |
| 4d338646 | `status-in-a-cut-from-the-only-host-fails-its-clusters.sh` | Mixed. Deleted as mended, and it passes. Its successors are told what a knock found, so a knock that always said `Gone` would bring the bug back unseen. **Made strict again** by 96e4e139, with a real knock. No test has the whole cut. |
| b20deea8 | `deletion-that-is-held-up-outlasts-a-restore.sh` | Mixed. Deleted as mended, and it passes. Its successor deletes more, three times over, but reads by a backup. **Made strict again** by 96e4e139, in which a leader serves a twin. That commit is mixed: it also has a leader look for twins as it loads. |
| d12c317c | `the_hosts_page_copies_after_a_fork_are_not_charged` | The bound is the same, and charging every copy would still break it. But its branches now take turns, to avoid pages that a VM has never used. Its author infers that cause. The run that failed was charged 6 to 8 µs a page, and no test shows that. **Stands, slightly looser.** |
| 49028cc1 | `a_line_has_moved_only_if_the_programs_have_changed` | This new test had caught the product in half of its runs: the same text with a new time counts as an edit. That case was taken out. **Made strict again** by 308656b6, as the script of an open bug. |
| 51bd57c5 | `a_mute_covers_only_the_test_command_that_it_names` | Unlisted. The search that bf73edc1 had just added became a test of `is_muted_by` alone, with four patterns for one. Both are new since 8801d050. **Stands.** |

| commit | the rest |
|---|---|
| e913f4f0 | The short check has teams, moves and SIGTERM. **Stricter.** |
| 68f4c276 | A new test had passed without its fix. Its bound is on a paused clock. **Stricter.** |
| 82ed53be, 62d6c7b8 | Exact causes gain words and places. **Stricter.** |
| e693cbce, df7d49b9 | Exact causes gain the exception that was being handled, which they had required to be left out. That is a change of design. **Stands.** |
| 5cddae26, f6dcf967, 25d816c1, 6aba14a1, bf73edc1 | Mixed. New tests gain cases, and lose none. **Stricter.** |
| 279a5384 | Ports are held, or are on an address or in a namespace of the test's own. Same faults and assertions. **Stands.** |
| cc424128 | The old test hung if the last spell of a full disk also took the next attempt, which it may. It has the same five spells, and still allows no `cluster-failed` and no `flaky`. **Stands.** |
| 975647e6 | Its set-up leaned on a bug: the name of a service that had exited. Same assertions. **Stands.** |
| 6b989a9a | The set-ups of three new tests, with the same assertions. No case now has a job exit before its pipeline is built, or a shutdown of 99 s. By their author, those had never passed. **Stands.** |
| 73cff04a | A new test's agent follows a change of protocol, and now checks the request. **Stands.** |
| b373a915, 6ed5201b, 5acf7388, 9d2a090d, 0312638b, fd5b229a, 7f659ea3 | In existing tests they change only the order of builds, imports, or where code is. The last four are mixed. **Stands.** |
| 1d680e5b, 81aec945, 470cf561, 0312638b, 1d1de2d3, 0b5c4585 | Mixed. They delete seven scripts of mended bugs. Each passes, and has a test of the same case. That of 81aec945 has no reply of HTTP's, on which nothing depends. **Stands.** |
| 2e17f663, 0998a8e3 | Mixed. Each deletes a script that was new since 8801d050, and tests its case. The reader did not run those. **Stands.** |
| ca51216b, a091a4cd | In each, a new test had required a pass that could be false, and now requires `incomplete`. Still exact outcomes. **Stands.** |
| 9bc19e93 | The script of that second false pass became one of the sound job that its fix costs. a091a4cd tests the old case. **Stands.** |
| baa27ff7, a45c0b64 | A new check gains a kind of program, and a new script a pair of quotes. **Stands.** |
| ded8a00f, d92e1279, 0312638b, 9d2a090d | Mixed. Four scripts are narrowed to what is left of their bugs. Each old one passes and has a test, and each new one showed its bug in five runs of five. **Stands.** |
| f4e76983 | The same for a fifth, whose old case 483cc3d6 tests. The reader's build was older than that fix. **Stands.** |

### What fixed seeds cost

- **Each run is as strict as before.** The seed is a hash of the test's name, and nobody chose one that passes.
- **Many runs are no stricter than one.** A bug that one seed in 256 shows to a test was met in the end. Now it is met at once, or else not until somebody changes `TEST_SEED`, and nothing does so by itself. `checks/` and the reproducers still draw new seeds, and charged computing still varies.
- **No test has lost its point,** among those that require two runs to differ. Within one scratch folder equal seeds stay equal, so a controller that always drew one seed would still fail `stored_trunks` and `kept_trunks`.
- **Between two scratch folders, seeds differ whatever is drawn.** That weakens the inequalities of `a_second_run_starts_from_the_shelf_wherever_that_has_been_copied_and_replays_from_boot`. They still catch a trunk that is wrongly shared.
- **A test's threads have no names,** so its lanes get the same seeds as one another.
- **These tests' controller is not quite the one that ships.** The two differ by that one function.

### Older changes that were looser

An audit by models found fourteen between 4f9a60a0 and 9b1f49ad. The same reader looked at each test as it is now.

| commit | now |
|---|---|
| b89b2ed1, 9dd57dfd, 00d881f8, 5af08532, 5bebe0cd, 5fb43f8a, 69701bb0, 47ede633 | **Made strict again,** in that order, by 6c3d199c, 2e88404f, 62cca7e0, 57f296a1, d1b35c92, 455a1d0d, aeff20c9 and 0a85cdea. |
| 705aee53 | 34cc7751 allows the 404 only for a failed cluster's warp log, which went with its hosts. **Stands.** |
| 40ae4e44 | `Farm::start` still has `--fresh`, in about 100 places. As many others start by default, and two tests of `stored_trunks` cover starts that use or store a trunk. None sets out to fork, enter or fault a cluster while its start is being stored. **Looser, and mostly covered.** |
| eb3dd428 | The old test was wrong, since faults with no gap may rightly shrink to others. `a_search_draws_signals_and_ports_and_shrinks_to_the_two_that_matter` and the simulated searches have no least gap. None aims damage into a boot. **Stands, slightly looser.** |
| e74e0c0a | With one store there is nothing to recover from, so refusal is the right answer. `farm_forgetting` requires it, and then all that was confirmed once the store is back. **Stands.** The reader did not match the other tests that went with etcd to successors. |
| ccfb4ca5 | The scan of logs still excuses attempts that are lost during a fault of the store. b437e08e forbids them in each report, unless the store said "not found", and outside a fault the scan catches that. Left is an object that is wrongly missing during a fault. **Slightly looser, and mostly covered.** |
| 44448c69, etcd over TLS | The refused controller is still killed at its first complaint. No other test shows that it does not lead later. **Looser, and not covered.** |
| 44448c69, the detached search | f4d9e870 put its deadline back, and 0b85f8a7 gave each branch one of its own. No test bounds that search's speed. **Looser, and not covered.** |
| 44448c69, the page's size | The page had grown by design, and the bounds on the log itself are the same. **Stands.** |
| 2cde16b0, `PATIENCE_SECONDS = 1800` in `checks/main_job.py` | It has had that value since the file was made, so nothing was loosened. It only ends a hang, in a check that takes 980 s and is not in CI. That check times no takeover, which `checks/farm_rules.py` does. **Stands.** |

## From 60a90408 to 1da61745

The reader was a model that wrote none of these, and it went through every commit. It ran none of the Rust or Python tests.
It ran the scripts that were deleted or narrowed, as they were before that, on a release build of 2d61dc78, unless a ruling says otherwise.

| commit | looser | ruling |
|---|---|---|
| e7bc5331 | `a_folder_of_which_others_mount_only_files_is_on_its_services_disk` | Mixed, unlisted. It went with the fix that it tested, which lost writes. Its case is an open bug again, whose script now has a file where it had a folder. 8975ea48 tests what that fix broke. **Stands, looser by that bug.** |
| a3b45af6 | `advance-and-logs-give-up-in-a-short-cut.sh` | Mixed, unlisted. Deleted as mended, yet it still exits with 1. It was wrong, since its cut never ends. With a cut that ends 10 s after the loss it passes, and fails on a build from before the fix. Its successor requires only the 503, so no test has a client outlast a whole cut. **Stands, slightly looser.** |
| 084ea87a | `a_run_that_goes_on_for_a_recovery_judges_no_other_exit` | The test is new since 60a90408. It no longer requires that the tests run once, since that rule failed sound runs and was undone. Their second run now fails, and must not count. **Stands, looser by that rule.** |
| e28e4ea5 | `a_mounts_place_is_made_at_each_start_and_no_sooner` | Mixed. This new test loses its "no sooner" with the fix that is undone, and that half becomes the script of an open bug. The other half gains a move. **Stands, looser by that bug.** |

| commit | the rest |
|---|---|
| 084ea87a, three other new tests | A pipeline that ends with an assertion must be `incomplete`, where it had to pass. That pass could be false, and the outcome is still exact. The case of an assertion that is only declared moves to `wait`, where it still tells. `rm` becomes `rm -f`, since the mount point is rightly not there yet, and 084ea87a tests that too. A fixture also removes its cluster. **As strict, or stricter.** |
| fa6bd881, 495c5673 | By their authors' runs, each new test had passed without its fix. One gains a fourth panic, and the other takes its memory in one call. **Stricter.** |
| c2388bd6, 2d61dc78 | Mixed, unlisted. New tests gain cases, and lose none. **Stricter.** |
| c00ae10f, 110fed35, 299a1cef, 1503bc0e, f3fe6de7 | An argument, a field of a fixture, a field's visibility, an import, and tests that move with their file. All but the first are mixed. **As strict.** |
| afc18acf | Only a comment goes. **As strict.** |
| bfb22c39, 5b3eaf00, ab3b4f57, 61ef0530, 8975ea48, 2e894249, 0ecc8e48, 1503bc0e, 6391b47f, 2d61dc78 | Mixed. They delete eleven scripts of mended bugs. Each passes, and has a test of its case. Of the three calls after `mkdir` in the script of 2d61dc78, the test has only `chmod`. **As strict,** but for those two calls. |
| c781184a, a0663c46 | Mixed. They delete three more. The first needed luck and was not run, and its successor overshoots every time. The other two pass on a build of 01448079, and become tests with a full disk in place of a partition, which require both answers of `retry`. **Stricter.** |
| aaaa2b70, 1503bc0e, dae90955 | Mixed. Three scripts are narrowed to what is left of their bugs. Each old one passes and has a test, and each new one shows its bug. **As strict.** |
| aaaa2b70, 03a84d19 | The script of the killed writer loses its assertion, for a fix that was then undone. It shows its bug with or without that. **As strict.** |
| da34c45d | A new test had required a leader to offer its place when only hosts of its own machine fell silent. 08140120 changed that rule, since no cut explains such silence. The outcomes are still exact, and there is one more case. **As strict.** |
| f70e127c | Mixed. A new test gains two cases. **Stricter.** |
| d69014fe, fd03e50d | Mixed. A script that needed luck becomes a test with five times its readings, and another moves to `mended` with the same check. The reader ran neither on a mended build. **As strict.** |
| c1ac2fcd, d6520733, 1da61745 | Mixed. They narrow one script and delete two. Each old one passes on their author's debug build, and the narrowed one shows its bug. Each has a test, though none with the first's slow link or the last's `crash`. **As strict,** but for those two cases. |
| f3365e73, d8bae3a2, 2d61dc78 | A script's path, and the words of two known issues. **As strict.** |

6ba6b4af is the reader's own, and nobody else has read it. A new script had found the project's Python only if that was on `PATH`, which in CI it is not. It checks the same.

## 6ba6b4af, and from 1da61745 to 2c0d4ba3

The reader was another model, which wrote none of these. It built and ran nothing.

| commit | test | ruling |
|---|---|---|
| 6ba6b4af | `python-hold-says-lost-when-the-leader-restarts.sh` | Only its choice of Python changes, to the project's `.venv`, as in other scripts. Its steps and exit codes are the same. **As strict.** |
| 5eb6ce49 | `a_failure_before_the_fork_is_retried_with_its_branchs_faults` | Mixed. It went with the fix that it tested, which by a tester's report let `retry` say `fixed` wrongly. Its case is an open bug again, whose script is back as it was before a0663c46. That script asks only that a sound fix pass, where the test also required that too weak a one fail. The other test of a0663c46 stays. **Stands, looser by that bug.** |
| 2f4c8efe | `a_boot_makes_a_removed_part_of_a_private_volume_again` | Mixed. It went with the fix that it tested, which by a tester's report gave a false pass. Its case is an open bug again, and both its script and `volumes.rs` are as they were before d6520733. The commit adds no test of that false pass. **Stands, looser by that bug.** |

No other commit there changes or removes a line of a test or a reproducer. 8a673679 only adds a test, and 56d6d3a4 adds scripts and names a new helper in their README.

## 004206e1

The reader was another model, which did not write it. It built and ran nothing.

| commit | test | ruling |
|---|---|---|
| 004206e1 | `replay-of-an-episode-removed-as-it-starts-differs.sh` | Mixed. It undoes the fix of a4f16929, which by the bug's journal entry broke `runs_are_replayable`, and moves that fix's script from `mended` to `open`. The script's steps and exit codes are the same. But it had to pass, and now, with its new `Needs luck` line, it may pass or show the bug. The line fits, since the script races `rm` against the boot. The README lists the bug, and no outside check changes. **Stands, looser by that bug.** |

## 43c46d0a

The reader was another model, which did not write it. It built and ran nothing.

| commit | test | ruling |
|---|---|---|
| 43c46d0a | `a_failed_cluster_serves_the_warps_that_only_a_later_survivor_had` | Only the wait for a lag changes. By the message, it read the leading host's log first, and the other had often caught up by its own reading, so 7 crowded runs of 70 never saw a lag. With both agents stopped for the readings, 132 of 132 did. The comparison, the kill, exit code 3 and the last assertion are the same. The wait now accepts a lag too short to outlast a reading, and, as before, nothing ensures that the lag lasts until the kill. **Stands, as strict in what it asserts, with a set-up that is easier to meet.** |

## From afb18b62 to 872cb2d0

The reader was another model, which wrote none of these. It built and ran nothing.

| commit | looser | ruling |
|---|---|---|
| 948c9843 | four tests of `retry` in `findings.rs` | Each gains a fixed date, and asserts the same. By its author, bash's `SECONDS` follows the date's fraction of a second, so a fault shrunk to the edge failed only some old runs: 3 of 26 crowded runs failed, and 0 of 30 after. Only one of the four uses `SECONDS`, and two read no clock. **Stands, slightly looser:** they try one date. |
| c91d067f | `test_a_forked_workers_cluster_is_judged_without_a_block` | New in 214ac94f, and dropped with the fix that 96d5df08 undoes for three regressions. That commit tests two of those, and gives the open bug a script. **Stands, looser by that bug.** |
| e03a0cee | `in_a_cut_a_lease_runs_only_if_its_owner_and_its_host_are_heard_in_that_cut` | New in f70895ea. Its rule removed a living owner's clusters, and 1ed9b851 undoes it. The open script is back unchanged, and 3a1d9ece tests the old rule. **Stands, looser by that bug.** |
| bbc6f487 | `a_failure_before_the_fork_is_that_of_each_branch` | New in 5b08cdc3. It is renamed and no longer requires `Fixed`, since f1b2bf0f undoes that fix for its false `fixed`s. Two open scripts are back unchanged. They hold two of its four cases, but not the late undoing or the moved fault. **Stands, looser by those bugs.** |

| commit | the rest |
|---|---|
| 7f84b620 | `net_tcp.c` draws its port for both families, and makes the same binds. **As strict.** |
| a2b51b7d | The second read of a terminal waits for the master's close, which it raced on Linux. Both results are still exact. **As strict.** |
| 2afe29cc | `openat2` is tried again on `EAGAIN`, as Linux documents. The guest gets that leave too, but its path lookup has no such error. **As strict.** |
| 99aedbe1 | A C program moves unchanged into a constant. No other line of `compose/ledger.rs` is lost. **As strict.** |
| f70895ea, 841d53dc, db983d0f, 214ac94f | Mixed. The lines lost in `farm/tests.rs`, `containers.rs`, `test_failures.py` and two test modules are imports and two visibilities. **As strict.** |
| 50b0e948, eed5edd3 | Mixed. `cgroup_memory.c` and a table of histories gain cases. **Stricter.** |
| f70895ea | Mixed. Two scripts of mended bugs, which needed luck, become unit tests. **As strict** in the rules, but neither test has a real cut, the routing table or a second try of `start`. |
| 5b08cdc3, d44d0d1d, 3f079035 | Mixed. They delete six scripts of mended bugs, and each has a test of its case. Those of `retry` are simulated, and require both answers. A seventh is narrowed to a far link, and its old case has a test. **As strict.** |
| f1b2bf0f | Mixed. It deletes `retry-heals-what-a-search-never-does.sh` with the code that caused that bug. Its successor requires `StillFails` under a standing fault. **As strict,** but that no test starts from a search's finding. |

## From e5d17720 to 5bd988c4

The reader was another model, which wrote none of these. It built and ran nothing.

| commit | test | ruling |
|---|---|---|
| e5d17720 | `a_deadline_stands_still_while_a_restored_farm_keeps_a_part_waiting_for_a_decision` | New in 7b248800, and dropped with that fix, which ea168b83 undoes. By the bug's journal entry, the fix cost a stopping agent's other clusters, and failed clusters' output. The controller and its tests are exactly as before 7b248800. The README lists the bug, and it has a new open script, which needs luck and so may also pass. No test holds the two regressions. **Stands, looser by that bug.** |

No other commit there changes or removes a line of a test or a reproducer. ea168b83 and 4d5b518e only add scripts, and 5bd988c4 adds a test.
