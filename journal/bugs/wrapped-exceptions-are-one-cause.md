# Wrapped exceptions were one cause

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** A lost write was "not new" after a night with a refused connection, if both came through `raise ... from`, a task group, a process pool, a thread, or Node.js's `cause`.

**Cause.** Only the outermost exception was read, and a group's frames not at all.

**Fix.** `last_words/wrappers.rs` knows the lines that tie one exception to another. The inner ones count beside the outer, with their places, under pytest too.

**Test.** `a_wrapped_exception_counts_beside_its_wrapper`, on the output of real runs.

**Cost.** Such a failure is new once. A mute that matches the inner exception now matches the whole.

**What the first fix missed,** as a model that tested it found: exceptions raised with no `from`, and JUnit files. It also let an inner `KeyError` strip the outer message's quoted words, so each part is now worded by itself.
`a_junit_files_wrapped_exception_counts_too` and `each_exception_of_a_chain_keeps_its_file_and_its_own_rule_for_quotes` show those.

**What is left.** Node.js's TAP [does not print a cause](errors-that-wrap-other-causes-are-one-in-tap.md). And a thread's harmless traceback in the last second makes another cause, as in Java and Rust: it cannot be told from a worker's bug, and to merge two causes is worse.
