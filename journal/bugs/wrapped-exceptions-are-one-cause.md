# Wrapped exceptions were one cause

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** A lost write was "not new" after a night with a refused connection, if both came through `raise ... from`, a task group, a process pool, a thread, or Node.js's `cause`.

**Cause.** Only the outermost exception was read, and a group's frames not at all.

**Fix.** `last_words/wrappers.rs` knows the lines that tie one exception to another. The inner ones count beside the outer, with their places, under pytest too.

**Test.** `a_wrapped_exception_counts_beside_its_wrapper`, on the output of real runs.

**Cost.** Such a failure is new once. A mute that matches the inner exception now matches the whole.

**What was left alone.** An exception that is raised while another is handled, with no `from`, stands alone. The first is often expected, and a mute of it would hide a bug in its handler.
