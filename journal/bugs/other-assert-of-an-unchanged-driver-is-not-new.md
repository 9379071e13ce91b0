# Another bare assertion of one file was not new

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** `assert has_leader` failed one night, and `assert kept == acknowledged` the next. `failures` took the second for the first on a line that had moved.

**Cause.** Two failures with the same words and file differ only in their lines, and an edit moves those.

**Fix.** A failure notes a hash of its episode's uploads and its member's command, and no line has moved between two with the same.
A bare `AssertionError` also has the `assert` that its traceback quotes as its message, which holds across edits.

**Test.** `failures::a_line_has_moved_only_if_the_programs_have_changed` and `a_crash_has_its_message_and_its_place`.

**Cost.** An earlier batch's verdicts are read if it matches only by another line. A line that moves in a program of the host's own is new once, if its member has uploads.

**That fix missed a fresh checkout,** since an upload has its files' times. The client now also hashes what it packs without them, and an episode carries that as `contents`, which is in no key of a shared boot.
An episode whose uploads were packed before, as in a `branch.toml`, has none, so a failure notes both hashes and either one counts. The test is `failures::a_files_new_time_moves_no_line`.
It costs one more reading of each archive that is packed. A large one's hash is kept on the shelf.

**What is left** is [a program that was edited](other-assert-of-an-edited-driver-is-not-new.md).
