# File calls read longer than on ext4 (open)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Rewriting and reading 256 KiB read 44 µs in a guest, and 11 µs on this Linux.
- **Cause:** Files' contents lie in the host's shared memory, and its copies are charged. The same loop on this Linux's tmpfs takes 37 µs. Ext4 there
  presumably gains from its larger pages, and this host has those turned off for shared memory.
- **Fix:** None. The manual gives both figures.
- **Test:** The reproducer stays open.
- **Tried, and left:** A fixed cost for each byte was argued. It would match one file system of one Linux, and make work too short against the others,
  which gives false passes.

**Copying through a mapping of the store was measured, and dropped.** The trial was a C program on a `memfd`, and not a change to the kernel. These are µs for 256 KiB, in two runs:

| | ext4 | the store's calls, as now | a mapping |
|---|---|---|---|
| rewrite and read, again and again | 17, 13 | 42, 39 | 7, 6 |
| a process's first read | | 17, 16 | 47, 45 |
| its first rewrite | | 24, 23 | 161, 155 |
| write new pages | 80, 76 | 193, 170 | 294, 319 |

Each guest process is a host process with page tables of its own, so most calls would be first ones, and read 1.5 to 7 times longer than now. Mapping only what is used again would make
that read half as long as on ext4, and a sixth as long as on tmpfs.
