# A Go test's log line is listed as a failure

**Found by** a model that tested the fixes to findings.

**Open.** Go prints `t.Log` and `t.Error` as the same bytes, and to drop the line could hide a real error. [What could be mended](go-tests-log-line-is-a-failure-that-spoils-retry.md) was.

**Test.** `reproducers/open/go-tests-log-line-is-listed-as-a-failure.sh`, which is expected to fail.
