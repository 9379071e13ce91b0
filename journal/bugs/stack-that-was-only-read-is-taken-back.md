# Stack that a program had only read was taken back under `RLIMIT_AS`

- **Found by:** A tester of the core, which was a model.
- **How it showed:** A program probes 3 MiB of its first stack with loads, maps until `ENOMEM`, and then uses that stack. Linux grew the stack at the loads and keeps it. A guest gave `SIGSEGV`. Probing with stores was safe.
- **Cause:** Only written pages counted as used, since the kernel's own loads differed in a replay. Since [an earlier fix](stack-outgrows-the-address-limit.md), other mappings take the room of what is unused, so this was a regression of that fix.
- **Fix:** Every page that the host has counts, and the kernel leaves untouched pages of the stack alone. Only a replay's copies for undoing a burst read those, 64 KiB or more around each store. They now take zeroes for them.
  Digests and spins read what the program has touched, and core files already left such pages out.
- **Test:** `and_what_was_only_read` in `memory_stack_limits.c`. `a_replay_sees_the_stack_no_deeper_than_its_run_did` fails with only the first half of the fix.
- **Cost:** In a replay, a look at the host's list of pages for each such copy in the stack's unused part. Not measured.
- **Considered:** To record the depth. But a fault in a burst can ask for it, and a copy that had followed a recording would still differ from its source.
