# Stalled readers got a TCP sender killed for memory

**Found by** the tester of the core, which was a model. A server of 256 MiB died when its 200 clients froze. On Linux, TCP held 26 MiB and it lived.

**Cause.** Buffers counted against `memory` as on Linux, without Linux's bound on their sum.

**Fix.** All of a member's namespaces share a pool for TCP, orphans included, and one for UDP. A full one makes senders wait, closes windows and drops datagrams,
but leaves each socket 4 KiB. A starved sender wakes at its own acknowledgements, so no socket wakes another.

**Test.** `socket_memory.rs`. The TCP case of `pipes_and_sockets_count_against_a_members_memory` expected a kill at 600 connections, which Linux would not give.
It now opens up to 9,000 and does not block, so that their least shares pass the cap. Its assertions are unchanged.
A second model found that the cases of pipes and Unix sockets had gone to 9,000 with it, which a fifteenth of their charge would pass. They are at 600 again.

**Cost.** A few additions for each segment; not measured. Bulk transfers of a member with under about 100 MiB have smaller buffers.

**Left.** Linux narrows windows from two thirds of the limit, and drops at the limit. Here they close at the limit, and segments are dropped at twice that.
