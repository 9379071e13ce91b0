# Another bare assertion of one file was not new

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** `assert has_leader` failed one night, and `assert kept == acknowledged` the next. `failures` took the second for the first on a line that had moved.

**Cause.** Two failures with the same words and file differ only in their lines, and an edit moves those.

**Fix.** A failure notes a hash of its episode's uploads and its member's command, and no line has moved between two with the same.
A bare `AssertionError` also has the `assert` that its traceback quotes as its message, which holds across edits.

**Test.** `failures::a_line_has_moved_only_if_the_programs_have_changed` and `a_crash_has_its_message_and_its_place`.

**Cost.** An earlier batch's verdicts are read if it matches only by another line. A line that moves in a program of the host's own is new once, if its member has uploads.

**What is left.** Across two builds of a Rust or Go program, nothing that it prints tells another line from one that has moved. An upload has its files' times, so a fresh checkout counts as another build.

**Open** in those cases, as `reproducers/open/other-assert-of-an-unchanged-driver-is-not-new.sh` shows. A digest without times was not built.
