# The shelf missed a later mapping of a file on `tmpfs`

- **Found by:** The tester of the clients, a model, at 5742118.
- **How it showed:** After one `run`, a short program mapped a file of 2 MiB on `tmpfs`, added one to its first byte, and exited. The next run's member read the old byte, in 3 tries of 3.
- **Cause:** The shelf assumed that the first store to a new mapping changes the file's times. On `tmpfs` it does not, if the page was read first.
- **Fix:** That of [stores through a mapping](shelf-misses-stores-through-a-mapping.md): a piece with a file that cannot be written back is not filed under its fingerprint.
- **Test:** `uploads::a_file_that_is_changed_through_a_mapping_is_read_again`. The tester's script fails at 5742118 and passes at a6def2a0.
- **Cost:** Large files on `tmpfs` are read at every run. Not measured.
