# An edge was lost at a turn's end

**Found by** a model that traced why a seeded search does not repeat.

**How it showed.** 28 of about 2,200 runs of `gates.c` lacked the first edge of `main`.

**Cause.** `libvoidstar.so` counts an entry of its log, and then writes it, which may fault in a page. If the turn ended there, the kernel passed on a zero and never looked again.

**Fix.** The kernel looks again at the last 16 entries that it found unwritten. To wait at the first would stop the log for good if its thread was killed.

**Test.** `coverage::an_edge_counts_though_its_thread_was_stopped_as_it_logged_it`.

**Cost.** One read for each such entry, whenever the log is passed on.
