# A pipe in packet mode lost bytes

**Found by** a model that compared guests with Linux in an earlier round. Short reads dropped bytes that Linux would have joined to the page
before them.

**Cause.** A pipe was a run of bytes with a list of packets, and knew nothing of Linux's pages.

**Fix.** It keeps the pages that Linux would, with the same rule for joining a write to the last one. So it also holds no more than Linux's,
which could hide a deadlock.

**Test.** `io_pipe_pages.c`.

**Cost.** Writes of awkward sizes fill a pipe sooner, as on Linux. Speed was not measured.
