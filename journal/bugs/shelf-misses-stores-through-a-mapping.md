# The shelf gave an old copy of a file that was changed through a mapping

- **Found by:** A model, from a lead that another had read in the code.
- **How it showed:** A script kept a file of 2 MiB mapped, and stored to it before each `lockstep run`. The second run's guest read the first run's byte.
  By reading, a file that shrank while it was packed also left an archive whose entry was shorter than its header said.
- **Cause:** The shelf trusts a file's times, and Linux stamps them only at the store that makes a page dirty. On `tmpfs`, a page that was read first is stored to with no stamp at all.
- **Fix:** Before a piece is packed, `FIEMAP` with `FIEMAP_FLAG_SYNC` writes each file's dirty pages back, so the next store stamps it. Where that request fails, as on `tmpfs`, the piece
  is not filed under its fingerprint. Earlier fingerprints count for nothing. A file that shrinks while it is packed is an error.
- **Test:** `a_file_that_is_changed_through_a_mapping_is_read_again` and `a_file_that_shrinks_while_it_is_packed_is_an_error`.
- **Cost:** When a large piece is packed, about 0.4 ms for each small file that is still dirty and 26 µs for a clean one, from Python on a crowded machine. Files on `tmpfs`, NFS, ZFS and the like are read at every run. One more crate has `unsafe`.
- **What failed:** The first fix looked for writable shared mappings in `/proc`. It missed those of a process that the user cannot see, and later ones on `tmpfs`. The test now has both.
- **Considered:** `fdatasync`. It flushes the disk's cache for each file, and succeeds on `tmpfs`, where it does nothing.

**Checked by a model that did not write the change:** `a_file_that_is_changed_through_a_mapping_is_read_again` is stricter. It keeps its first case, now hidden from the command, and adds one on `tmpfs`.
Neither masks the other, since they are two uploads. Run by hand, its steps give old bytes for both at 82a61bc and 5742118, and for neither at a6def2a0.
