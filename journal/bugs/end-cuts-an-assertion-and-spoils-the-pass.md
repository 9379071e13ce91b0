# The cluster's own stop cut an assertion, and spoiled the pass

**Found by** a model that tested recent changes to verdicts. A right episode was `incomplete` in 5 runs of 10, since a server was in the middle of a long
assertion at the stop. 8a6688b brought this in.

**Cause.** Unended lines had no time, so they counted even if they began after the verdict.

**Fix.** The kernel says when a process that wrote assertions ends. A line is given up then, or at a power loss, or 1 s after its last piece. It
spoils a pass only if that came before the verdict.

**Test.** `a_half_written_check_spoils_a_pass_only_if_its_writer_had_gone_or_stalled_by_then` and
`an_assertion_that_only_the_verdict_cuts_short_spoils_no_pass`. In `a_check_that_was_never_read_is_worse_than_an_early_verdict` the writer now
ends, since a live one is no longer a flaw.

**Cost.** The device has one more message. A writer that a fault holds up for over 1 s in mid-line still gives `incomplete`.

**Not taken.** Sparing every live writer would pass a false assertion whose tail sits in a buffer for ever.
