# A half-written false assertion passed

**Found by** the tester of verdicts, a model.

**How it showed.** A program had flushed `"condition": false` and not the end of its details, and the verdict came within a second.

**Cause.** An unended line counted only from a second after its last piece, whatever it said.

**Fix.** The start of such a line is read field by field. If it shows a false `always` or an `unreachable`, the run is `incomplete` from the line's start.

**Test.** `a_line_that_the_verdict_cuts_short_is_no_pass_once_it_shows_a_broken_assertion`.

**Cost.** A muted assertion that the verdict cuts short makes the run `incomplete` too.

**What failed, or was rejected.** To count every unended line would fail sound runs whose programs assert all the time. A search of the text would be misled by a key of the same name in the details.
