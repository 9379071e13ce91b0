# `splice` repeated and dropped a pipe's bytes

**Found by** a model that tested what guests store and compute. It took two readers of one pipe, one of which spliced to something that
waits.

**Cause.** It copied the pipe's head, blocked in the write, and then consumed whatever was at the head by then. A splice into a pipe
likewise used room that it had found before it blocked.

**Fix.** A splice holds its side of the pipe until it is done. Others wait for that, even non-blocking ones, as on Linux.

**Test.** `bytes_that_a_splice_is_writing_go_to_nobody_else` in `io_pipe_pages.c`.

**Cost.** None that is known. Speed was not measured.
