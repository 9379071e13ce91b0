# The table of tracked connections outgrew a small member

**Found by** the tester of the core, which was a model. 250,000 flows got the program of a member of 64 MiB killed. It came with the fix of `conntrack-entries-escape-memory-cap`.

**Cause.** `nf_conntrack_max` was 262,144 whatever the memory.

**Fix.** The default follows Linux 6.1's rule, which was later checked against `nf_conntrack_init_start`, and not against a run. A new namespace starts with the first one's value.

**Test.** `a_small_member_tracks_few_connections`. `tracked_connections_count_against_memory_until_they_expire` now raises the limit first, and asserts what it did.

**Cost.** A member of 1 GiB tracks 8,192 connections unless it raises that, as kube-proxy does.
