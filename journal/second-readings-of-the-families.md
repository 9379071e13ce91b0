# Second readings of the tests that changed with the families of bugs

The reader was a model that wrote none of these changes. It read every removed or changed line of a test from the release 38a5cfa4 to b87b9c859, with or without a `Test-change:` trailer. It built nothing and ran none of the project's tests. Where a ruling says "ran", it ran an episode or a script on a build with the fixes.

No limit or seed was loosened. One rule is looser, for the reproducers that need room. Two gaps that the reader found were closed.

## Looser, or mended after the reading

| commit | test | ruling |
|---|---|---|
| dc0cda5fd | `expected_to_fail` in `reproducers/test_reproducers.py` | **Looser, for new scripts only.** A script with a `# Needs room:` line may exit with any code, so a script that is broken, or whose bug is fixed, goes unnoticed. 40 of the 73 open scripts have the line, and all with the same words. None of them was in the release, and the others are judged as before. |
| 0346ecd8f, fd1f56d43 | the line of 17 MiB in `a_history_is_checked_exactly_and_as_it_was_at_one_moment` | **It lost its point, and is as strict again.** The case had not changed, but any lone write had become `incomplete` (ran). It now also reads another key back, so only the long line withholds the pass (ran). |
| 267aa6b3f, 9fa1518cb | the tester's script for [random faults that spoiled written ones](bugs/random-faults-spoil-written-ones-if-either-is-aimed.md) | **The script rejects a right fix, and its replacements are as strict.** See below. |

The script exits with 2 (ran). Its first two sweeps pass all 20 branches each. The third has one candidate, which drifts throughout the window, so all 20 branches are `untried`, and the script finds no "passed" in the summary. In each of them the written drift gained its full 80 s, so the bug is gone.

`a_random_fault_leaves_a_written_drift_and_a_member_that_owes_an_undo` requires the drift's exact timeline, which is stricter than the script's bound. The first two sweeps were at first covered only by a test of drawn plans of kills. `no_sweep_spoils_a_written_kill_whichever_of_them_is_aimed` now runs both with the default actions, and allows only `pass` and `untried`.

The untried branches gave a misleading reason: "no member that was up had the role `leader`". The leader was up, and was passed over for its written drift.

## Failures that stand

| commit | test | ruling |
|---|---|---|
| 3f6bc6b5f | the two lost failures in `evidence_and_faults.rs` | **Stricter.** They require `fail` for `incomplete`, with the same attempts and exit code. |
| 2cf1c0a51 | `collect_writes_the_findings_that_are_intact_and_names_one_that_is_lost`, and the mended script of a backup | **As strict.** A failure now outranks the code 3. Each still requires one exact code, and the message. |
| 47d63cc41, b3387505b | the spread cluster that is stopped with no leader, in `handovers.rs` | **Stricter.** It requires the results whose loss it allowed. The notice that must be absent has the words that the agent now uses. |
| 7c84d4079 | `verdicts_are_right`, `was_lost_while_cancelled` and `runs_are_replayable` in `checks/` | **As strict.** A failure that a cancel left without files must have its own outcome. It is excused only after the cancel and under faults, as before. The new violation has no planted breach. |
| 5efc28c78 | the calm record in `checks/test_checks.py` | **Stricter.** It keeps one more kind of entry, for a new rule with its planted breach. |
| 9650b53a9 | `agent_on_a_small_disk`, and the tests in `capture/results.rs` | **As strict.** The disk has the same size, and a constructor takes one more argument. |
| 64ee2bc12, 26f0dca20 | `a_backup_misses_the_output_that_a_failed_cluster_handed_in`, and the faulty store | **As strict.** A type changed, and the store gains one harm. |

## Faults, searches and crash loops

| commit | test | ruling |
|---|---|---|
| 40d98584e | `a_role_is_told_by_a_line_or_a_command_…` | **As strict.** `lasting` counts from the hit, so the restart comes at 35 s for 30 s. The verdict moves by the same 5 s, and the timeline is still exact. |
| 40d98584e | `a_fault_that_finds_no_target_or_whose_action_fails_is_no_pass` | **As strict.** A `lasting` can no longer end before the hit, so a written end comes at the same 3 s. The reason is the same. |
| 40d98584e | `test_an_aimed_fault_that_has_yet_to_act_fails_its_test` | **As strict.** A client's request now returns at the hit, so the old case cannot arise. One new case requires that, and another that a miss fails the test. |
| 40d98584e | `an_episode_of_version_1_keeps_its_meaning` | **As strict.** It clears only the two new fields before it compares. |
| 267aa6b3f | the four tests in `aiming/tests.rs` | **As strict.** Types changed. Seeds and assertions are the same, and a line must now also read back its aim. |
| cea4d25e5 | `_leaders` in `checks/feature_rules.py` | **Stricter.** The excuse of 10 ms is gone. |
| 9d5fba43d | `a_known_failure_later_in_the_whole_plan_is_named_as_what_withholds_a_fix` | **As strict.** A retry keeps written faults now, so only a drawn one can be left to the whole plan. Times and assertions are the same. |
| 7b0d883bd | `a_process_that_never_gets_a_signal_is_no_pass`, and the test of cues | **Stricter.** The first also requires a reason. In the second, only a type changed. |
| ee9a9c898 | `a_loop_after_a_drawn_fault_is_tried_with_the_faults_undone` | **Stricter.** Two passes became `untried`, with their reason. The cases that fail are the same. |
| 1c50816be, 471a656e1, 26f0dca20 | the two deleted scripts of `reproducers/open`, and the one of a drain that moved to `mended` | **As strict.** They were expected to fail. The entries in `bugs/` name the tests that replace the two, and the third must now pass. |

## Histories

| commit | test | ruling |
|---|---|---|
| 7b3f21a09 | the three tests in `assertions.rs`, the drivers in `test_histories.py` and the cases of recovery in `collections.rs` | **As strict.** They gain the write or the read that a pass now needs, and keep their other steps and outcomes. |
| 7b3f21a09 | the spawned and pickled histories in `test_histories.py` | **Stricter.** They required a refusal, and now require that the lost write is found. |
| 7b3f21a09 | `a_set_is_sound_just_if_one_order_explains_all_elements` | **Stricter.** It has the same 3,000 seeds, and one order must explain every element. |
| 7b3f21a09 | `members_histories_are_joined_in_time_and_one_members_instances_are_not` | **As strict.** It requires one exact doubt where it required a pass, and the same failure. |

## Kubernetes and suites

| commit | test | ruling |
|---|---|---|
| 86122b08a | `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails` | **As strict.** Each command asks for its URLs again. One command must still fetch each once, and a missing file is refused where an old copy was allowed. |
| b4bf60d14 | `patches_choose_kubeadms_form_and_add_to_its_flags`, and `kind.yaml` | **As strict.** A patch for v1beta4 alone is refused. The same patch with no version must give every flag, and the booted cluster keeps it. |
| 51914bfa7, 6aed7288d | `careless.toml`, `shop.toml`, `idle.toml` and the two tests of pods' faults | **Stricter.** They gain branches, values and an episode, and lose none. |
| fe7b31c83 | the shared functions of `suites.rs` | **As strict.** They only became public. |

## Three later changes

Another model, which wrote none of them, read the changed tests from 399358334 to 0ea798c18. It built and ran nothing. One is looser, and by more than its reason needs.

| commit | test | ruling |
|---|---|---|
| f43447c53 | `digests` in `snapshots.rs`, and so every test that calls `check_like_a_plain_fork` | **Looser. Justified for the examples, but wider than they need.** As the changelog says, a `History` is now checked without `check()`, and is `incomplete` without reads after the last fault, so an example that is cut short may not pass. Both branches had to pass. Now either may be `incomplete` with any reason that begins "the history ". That admits "cannot be checked", for a malformed history, as well as "checks nothing". It holds for every caller, and not only for `snapshot_examples.rs`. The outcomes of the plain fork and of the snapshot are not compared, where both had to be `pass`. Equal digests, one attempt and an exact exit code are still required, and `fail` is still refused. To close the gaps, require "the history checks nothing", allow it only for the examples, and compare the outcomes. |
| 33eb711f5 | `an_idle_agent_trims_its_cache_to_its_capacity` | **As strict.** It waits until the agent has joined, as `Nodes::agent` does for other tests. The capacity, the times and the assertions are the same. It mends the test's setup, and the reader found no change of behaviour in the changelog that calls for it. The commit does not say how the test failed. |
| 0ea798c18 | `reproducers/mended/one-unreadable-result-stops-every-backup.sh` | **Stricter, and justified.** As the changelog says, `restore` now exits with 3 if the restored farm lacks results. The script required the code 0. It now requires 3, and a list that names the damaged result and no other, for both stores. |

The first ruling was then followed in two of its three points: `digests` admits only "checks nothing", and gives the outcome with the digest, so that both are compared. The excuse stays in the shared function, where it can apply only to an episode that records a history.
