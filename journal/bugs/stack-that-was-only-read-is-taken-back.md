# Stack that a program has only read is taken back under `RLIMIT_AS`

Open. Its script is in `reproducers/open`.

- **Found by:** A tester of the core, which was a model.
- **How it shows:** A program probes 3 MiB of its first stack with loads, maps until `ENOMEM`, and then uses that stack. Linux grew the stack at the loads and keeps it. A guest gives `SIGSEGV`. Probing with stores is safe.
- **Cause:** Only written pages count as used, since the kernel's own loads differ in a replay. Since [an earlier fix](stack-outgrows-the-address-limit.md), other mappings take the room of what is unused, so this is a regression of that fix.
- **A fix must** keep the pages that the program has read, and tell them from those that the kernel has read.
- **Not tried:** To count every present page and record the answer. That would make a run depend on the host's pages even when computing is free. To undo the earlier fix would let programs pass that overflow on Linux.
