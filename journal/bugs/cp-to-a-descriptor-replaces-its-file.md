# `cp` to `/dev/fd/3` replaced the file behind it

**Found by** a tester, a model, as a lead. It is what [the fix for `/dev/stdout`](cp-to-stdout-replaces-the-redirected-file.md) left.

**How it showed.** After `exec 3>> log`, `cp ID:m:/f /dev/fd/3` left only the copy in the log, and later writes went to a deleted file. `core` shares the code.

**Cause.** Only descriptors 1 and 2 were known as the command's own. Any other link was followed, and its file replaced.

**Fix.** A name that leads through `/proc/self/fd` is appended to. The descriptor's own offset does not move, so a shell that writes more to it must have opened it with `>>`.

**Test.** `copies::a_pipe_is_written_into_and_a_link_is_followed`. **Cost:** none.
