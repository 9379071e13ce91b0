# File calls read longer than on ext4 (open)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Rewriting and reading 256 KiB read 44 µs in a guest, and 11 µs on this Linux.
- **Cause:** Files' contents lie in the host's shared memory, and its copies are charged. The same loop on this Linux's tmpfs takes 37 µs. Ext4 there
  presumably gains from its larger pages.
- **Fix:** None. The manual now gives both figures.
- **Test:** The reproducer stays open.
- **Tried, and left:** A fixed cost for each byte was argued. It would match one file system of one Linux, and make work too short against the others,
  which gives false passes.
