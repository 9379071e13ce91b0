# A false assertion passed if its line was long, split or indented

**Found by** a model that tested clients and limits. Three drivers reported a false `always`, and passed: Node.js wrote the newline on
another thread, a shell left it out of a 20 kB line, and `jq` indented it.

**Cause.** Pieces were joined by thread and ended at a newline, an unended line counted only up to 16 KiB, and what was left at the end was
searched only for histories.

**Fix.** `world/lines.rs` follows braces and strings, so an object ends with its last brace. A thread with no line of its own goes on with a
sibling's, unless its piece plainly begins one. Unfinished text that names a check makes the episode `incomplete`.

**Test.** `a_false_assertion_counts_however_it_is_laid_out_and_whichever_threads_write_it`, and the tests of `lines.rs`. The property test's
noise now comes from another process, since a sibling thread's bytes may belong to the line.

**Cost.** The device's message names the process too. A fault that cuts a writer off in the middle of an assertion gives `incomplete`. Speed
was not measured.

**Not taken.** Joining by open file was dropped before it was built: forked processes share one, and its address is reused in ways that a
replay need not repeat.
