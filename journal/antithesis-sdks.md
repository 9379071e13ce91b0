# Serving Antithesis's SDKs

**Problem.** The SDKs were served only through `ANTITHESIS_SDK_LOCAL_OUTPUT`, their mode for runs outside Antithesis. Two trials showed its
limits. The C++ SDK 0.4.5 writes with `fprintf` and never flushes, so a server broke an `ALWAYS`, ran on, and passed. And in that mode each SDK
draws `get_random()` from a generator in the process, which a fork copies, so all branches drew the same.

| option | verdict |
|---|---|
| Give the file a block size of one byte | Argued. It makes glibc write nearly a byte at a time, and holds back the last. |
| Let the file pass for a terminal | Built. stdio then writes each line at once, for any program. It does nothing for random numbers. |
| Reseed each language's generator at a fork | Impossible from outside the process. |
| Provide `/usr/lib/libvoidstar.so` | Built. Every SDK looks for it first, and then hands it each line and asks it for each number. |

The library is five functions with no C library. It hands a line over by `tuxcall`, a call that Linux never had, and not through the file:
a program that has run out of descriptors is just the kind that breaks an assertion.

**The trap.** The Go and C++ SDKs end the program if the library exists and cannot be loaded, which a static musl program cannot do. So the
name is a link that the kernel resolves only for programs with a dynamic linker.

**Tried with the real packages,** forked at 1 s: Rust 0.4 and Python 0.4.0, which the tests use, and by hand C++ 0.4.5 with Clang 16 and Go with
and without cgo. All failed the episode and logged their events. All drew different numbers in each branch, except Go without cgo, which uses
`math/rand`. Java was not tried, so the manual does not name it.

**A wrong guess.** The file first passed for a terminal only in its handle's `stat`. glibc 2.36 asks with `newfstatat` and an empty path,
which goes by the inode, and the assertion stayed in its buffer.

## Python's unreached assertions

Python's SDK speaks of an assertion only once it is reached, so the table could not show what a workload had missed.

| option | verdict |
|---|---|
| Run the SDK's own scanner in the member | Argued. Older SDKs have none, and it would take cluster time and need the member's interpreter. |
| Scan only `/opt/antithesis/catalog`, as Antithesis does | Argued. Two of the three public Python set-ups that were run put nothing there. |
| The agent parses the image's and the `files`' sources | Built, with tree-sitter. Guests see nothing of it. An image is read once, and only sources with the word `antithesis` are parsed. |

Folders named `python3*` are skipped, since they hold nearly all of an image's sources. So a program that is installed among the packages is listed only as far as it was reached.
`the_report_lists_each_assertion_once_for_all_members` now expects of Python what it did of Rust.
A second model agrees with that change: it asks for four assertions where two were enough, and for the unreached one, so it is only stricter.
