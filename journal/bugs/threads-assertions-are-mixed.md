# Assertions that threads wrote side by side were mixed

**Found by** a model that tested recent changes to verdicts. Two threads that each wrote true assertions in several writes got `incomplete`, and a false
one that was written byte by byte passed. 8a6688b brought this in.

**Cause.** A thread with no line took over a sibling's unless its first piece plainly began one, which a lone `{` does not. The property
test had guarded this with noise from another thread. 8a6688b moved that noise to another process, which made the test weaker.

**Fix.** `lines/process.rs` reads such text both ways. Each thread's own reading holds, unless it leaves text that is no JSON and the joint
reading makes an object of it all. An object that siblings have torn, and that cannot be read, gives `incomplete` whatever it names.

**Test.** The property `threads_that_each_write_whole_objects_cut_anywhere_are_kept_apart` guards the separation again. Two more cover one text
that passes between threads, and `threads_that_write_side_by_side_each_have_their_own_lines` runs it all. The tester also checked 8a6688b's change to
`bad_lines_are_harmless_…`, and approved it.

**Cost.** Text that is read both ways takes twice the memory, and an event in it may be logged late. Speed was not measured. A pool of threads whose piece starts with a brace can leave both readings open, which gives `incomplete`. Where both are
JSON, as when another thread writes just a list's only element, the threads' own holds.

**Not taken.** Starting a new line at every `{` would break a runtime whose next thread goes on with a nested object.
