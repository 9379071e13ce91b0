# `cp` to `/dev/stdout` replaced the file that the output went to

**Found by** a tester of the fix for [pipes and devices](cp-replaces-a-pipe-or-device.md), a model. That fix caused it.

**How it showed.** In a job whose output was appended to a log, `cp ID:m:/f /dev/stdout` left only that copy in the log. All later output went to a deleted file.

**Cause.** The link was followed to the plain file, and a download replaces a plain file by a rename.

**Fix.** A link that leads to the command's own output or errors is written through that descriptor, by `cp` and by `core`.

**Test.** `copies::a_pipe_is_written_into_and_a_link_is_followed`. The tester's script failed before, and passes. **Cost:** none.
