# `cp` replaced a pipe, a device or a link with a plain file

- **Found by:** The tester of clients, which was a model.
- **How it showed:** `cp` to a named pipe exited with 0, and its reader got nothing. An interrupt left a hidden folder with half of the copy.
- **Cause:** It renamed its download over whatever had the name, and caught no signal. `core` replaced a link that led nowhere, and to `/dev/stdout` it added its own path to the core.
- **Fix:** Both commands follow a link that the user names, write into what is no plain file, and print no path into their own download. Only a file can go that
  way. In a folder, `cp` refuses to put a file where a link or a pipe is, since a member may have chosen that link. An interrupt stops the unpacking, and then removes the folder.
- **Test:** `a_pipe_is_written_into_and_a_link_is_followed` and `an_interrupted_copy_leaves_nothing` in `copies.rs`.
- **Cost:** A file for a pipe waits in `TMPDIR` until it is whole.
