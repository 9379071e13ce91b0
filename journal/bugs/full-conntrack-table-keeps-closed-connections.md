# A full table of tracked connections kept closed ones

**Found by** a tester of the guest kernel's changes, which was a model. With the default memory and one `ct` rule, short connection 8,192 failed with `ETIMEDOUT`.
It came with the fix of `conntrack-table-outgrows-a-small-member`, which brought the limit within reach.

**Cause.** A full table forgot only entries that are not `ASSURED`. Linux's `gc_worker` also forgets closing and closed TCP connections (`tcp_can_early_drop`).
The table also forgot all unassured entries in one go, so translated handshakes and questions lost their answers, and it then refused to search for 0.1 s.

**Fix.** It frees a thirty-second of the table at once: closed connections, then unassured entries, then half-closed connections, each oldest first.
Only a search that frees less puts the next one off. The default sizes agree with Linux's source.

**Test.** `a_full_table_of_connections_forgets_those_that_nobody_misses`. `a_full_table_takes_new_connections_only_when_old_ones_are_over` expected two closed
connections to block a third, which holds on Linux only until the next collection. It now fills the table with two open ones, and expects the same output.

**Cost.** A search of a full table for each thirty-second of it that is replaced; not measured. Linux's stall of up to a minute does not show, as in the last release.

**Second opinion,** by a model that did not write the change: the old test was wrong, since Linux's `tcp_can_early_drop` gives up closed connections. The new one is as strict about the limit.
But the old one also showed that entries which only expire make room, and nothing did any more. `a_full_table_takes_new_connections_once_idle_ones_have_expired` now does, and passed at once.
