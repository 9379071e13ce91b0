# Another bare assertion of one file is not new

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** `assert has_leader` failed one night, and `assert kept == acknowledged` the next. `failures` took the second for the first on a line that had moved.

**Cause.** Two failures with the same words and file differ only in their lines, and an edit moves those.

**Fix, for Python.** A bare `AssertionError` has the `assert` that its traceback quotes as its message. That holds across edits, and in `retry` too.

**Test.** `a_crash_has_its_message_and_its_place`.

**Open for Rust and Go,** which quote no source. To call every other line new would do so for every known failure after each edit, which the manual rules out.
To compare the programs' digests would mend only the nights on which nothing was built anew, and was not built. `reproducers/open/other-assert-of-an-unchanged-driver-is-not-new.sh` shows it.
