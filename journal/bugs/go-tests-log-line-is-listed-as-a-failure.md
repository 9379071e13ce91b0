# A Go test's log line is listed as a failure

**Found by** a model that tested the fixes to findings.

**Open.** Go prints `t.Log` and `t.Error` as the same bytes, and to drop the line could hide a real error. [What could be mended](go-tests-log-line-is-a-failure-that-spoils-retry.md) was.

**No reading of the output can mend it.** One test was built with Go 1.26.3 twice, with `t.Log` and with `t.Error` before a failing subtest. The two printed the same bytes with no flag, with `-test.v` and with `-test.v=test2json`.
To fold the line into the subtest's failure would give one entry, but a mute of the subtest would then hide the parent's real error.

**Test.** `reproducers/open/go-tests-log-line-is-listed-as-a-failure.sh`, which is expected to fail.
