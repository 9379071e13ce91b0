# A guest that takes over its kernel before a fork can change its forks (open)

**Found by** a model, by reading. The question was whether this reaches later episodes on a kept trunk.

**Taken over before the fork: yes.** The sandbox's probe maps its store, and still writes there after the seal. A kept trunk shares that layer, and by reading its source is
also handed its memory file. But all that ran before `fork_at` is in the prefix, so only episodes that run the same programs on the same files are reached.

**Taken over after the fork: no way was found.** A guest with shared mappings of a file and of anonymous memory, in two processes, was forked, and `/proc` was read for each host process.
None had a shared mapping of the frozen layer, and the seal refuses a new one. The source had no descriptor of its copy's files.
A copy that has not yet run still maps its source's memory file. That mapping was gone after its first turn, which by reading replaces it before any program runs.

**Considered.** `F_SEAL_WRITE` fails while a writable mapping exists, so it would catch the probe. But a paused copy of an honest guest can still map its source's top layer, and the
guest makes its own copy, so it could simply keep the new memory file. A fix needs forks that the host makes without the guest's help.

**Test.** `known_issue_a_mapping_from_before_the_freeze_still_writes`, which is expected to fail.
