# A slow reader of a lost cluster's logs missed the survivors' last lines

**Found by** the tester who reviewed the cut of `/logs`, a model.

**How it showed.** `lockstep logs ID | pager` lacked up to 4,000 lines, and named only the lost member.

**Cause.** The server drops its buffer when a body fails, and had 50 ms to send it; a follower had none. The clients took any error for the expected cut.

**Fix.** Every streamed reply, passed on or not, fails only once the connection has been flushed. That is not enough for a reader that rests for minutes, since Linux gives up on a closed socket. So the clients send
`Lockstep-Loss-Allowed`, get a stream that ends in good order, and take any cut for a failure. It is a header because an older controller refuses an unknown query. Python reads on from the store if a failed cluster's stream breaks.

The same catch-all hid that an ended cluster's logs need the controller's `TMPDIR`. They still do, and the error now names it.

**Tests.** `http::tests::a_slow_reader_gets_all_that_came_before_a_failure`, `lost_output::no_reader_takes_what_a_lost_host_left_for_the_whole`, and `test_logs_that_break_go_on` in `test_unseen_failures.py`.

**Cost:** one new header. Speed was not measured.
