# A Go test's log line made `retry` say `still_fails` of a true fix

**Found by** a model that tested the fixes to verdicts and findings. The line came back with another subtest, which was flaky and muted. No release had this.

**Cause.** Go prints `t.Log` like `t.Error`, so a parent with a line and a failed subtest is a failure of its own.

**Fix.** If it came with a failed subtest at first, it recurs only in a run in which none of its subtests failed.

**Test.** `reproducers/mended/go-tests-log-line-is-a-failure-that-spoils-retry.sh`, which the tester saw fail three times of three.

**What is left.** A mute of the subtest does not cover the parent's line, which needs a pattern too. Muting both could hide a real `t.Error`. And a real error of the parent that comes only beside a known failure of a subtest is not seen to recur.
