# A Go test's log line made `retry` say `still_fails` of a true fix

**Found by** a model that tested the fixes to verdicts and findings. The line came back with another subtest, which was flaky and muted. No release had this.

**Cause.** Go prints `t.Log` like `t.Error`, so a parent with a line and a failed subtest is a failure of its own.

**Fix.** If it came with a failed subtest at first, it recurs only in a run in which none of its subtests failed.

**Test.** `reproducers/mended/go-tests-log-line-is-a-failure-that-spoils-retry.sh`, which the tester saw fail three times of three.

**That fix could give a false `fixed`,** for a real error of the parent that comes only beside a subtest's known failure. Such a run is now no evidence either way.
`planted::a_parents_line_beside_a_known_subtest_shows_no_fix` shows it.

**Where Go says which it is.** Later versions give events an `OutputType`, and there a log line is no failure. Go 1.26 has none, so its unit test has events written after published samples, and no real run.

**What is left.** In any other output the two are the same bytes. The line is then listed as a failure, and needs a mute of its own, since muting it with the subtest could hide a real `t.Error`.
