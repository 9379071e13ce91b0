# A nonblocking `splice` from a Unix socket blocked

**Found by** a model that tried cases from public bug reports. It waited for data.

**Cause.** `SPLICE_F_NONBLOCK` applied to the pipe alone.

**Fix.** A Unix socket heeds it too, and the pipe's own `O_NONBLOCK`.

**Test.** `a_splice_that_must_not_block_does_not_wait_for_a_unix_socket` in `io_pipe_pages.c`.

**Cost.** None that is known. Speed was not measured.
