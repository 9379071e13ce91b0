# The shelf gave an old copy of a file that was changed through a mapping

- **Found by:** A model, from a lead that another had read in the code.
- **How it showed:** A script kept a file of 2 MiB mapped, and stored to it before each `lockstep run`. The second run's guest read the first run's byte.
  By reading, a file that shrank while it was packed also left an archive whose entry was shorter than its header said.
- **Cause:** The shelf trusts a file's times, and Linux stamps them only at the store that makes a page dirty.
- **Fix:** A piece is not filed under its fingerprint if `/proc` shows one of its files in a writable shared mapping. A file that shrinks while it is packed is an error.
- **Test:** `a_file_that_is_changed_through_a_mapping_is_read_again` and `a_file_that_shrinks_while_it_is_packed_is_an_error`.
- **Cost:** One reading of every process's `maps` for each entry of `files` that has a large piece to pack. Not measured. A mapped file is read at every run.
- **What remains, by reading:** A mapping in a process that the user cannot see. On `tmpfs`, a later mapping that reads a page before it stores there, which stamps nothing. The agent's check of the host's own files still goes by times alone.
- **Considered:** `fdatasync` before packing, after which the next store stamps the file. But it costs a flush for each file, and does nothing on `tmpfs`.
