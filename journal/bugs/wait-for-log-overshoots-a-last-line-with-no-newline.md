# `wait_for_log` ran past a last line with no newline

**Found by** a tester of the fix for [half lines](wait-for-log-gives-half-a-line.md), a model. That fix caused it.

**How it showed.** A member printed `loaded` with no newline at 2 s, and exited. The call ran on to the verdict at 30 s, where 82a61bc paused at 3 s.

**Cause.** Every unfinished line was left out, even one that could no longer grow. One that a kill had ended was then older than what the client still asked for.

**Fix.** When a member's command has ended, the client reads its unfinished lines once. With `whole`, a line that a kill ends counts as new at the kill.

**Test.** `test_a_line_that_can_no_longer_grow_matches_at_once`. The tester's script failed before, and passes. **Cost:** one more reading of that member's output.
