# A member's own `libvoidstar.so` swallowed its assertions

**Found by** a model that tested clients. With a placeholder of the library in `files`, the Python SDK's false `always` passed with no
notice.

**Cause.** The kernel left a member's own file, and every SDK prefers it to the variable.

**Fix.** The kernel lays its library over the image's and over `files`, with a notice. It now exports the coverage and logging functions
that programs link against.

**Test.** `a_members_own_library_does_not_keep_its_assertions`.

**Cost.** A member that wants its own library must set `ANTITHESIS_SDK_LOCAL_OUTPUT`. A placeholder that came later was
[mended afterwards](voidstar-placeholder-installed-later-swallows-assertions.md).
