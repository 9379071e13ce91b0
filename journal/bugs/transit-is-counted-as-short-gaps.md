# Over half of packets' flights were reported as short gaps

**Found by** the tester of CI, a model.

**How it showed.** `time::only_a_packets_flight_is_transit` failed under about 1 seed in 300. Its 100 packets fly for 25 ms at least, and the report gave about 11.

**Cause.** A member may run up to one latency ahead of another's next event. If that other then sends a packet, the start of its flight has been counted already.

**Fix.** A sender counts the part of its flight that others have lived through. When the parts' records are joined, that is shared between computing and the short gaps
by their lengths, and the gaps' share becomes transit.

**Test.** The same, with its lower bound raised from 10 to 25 ms. It reads 28 to 29 ms on one host and on two.

**Cost.** Three more loads and one addition for each packet. Not measured.

**What failed.** The sender's count alone gave 29 ms on one host, and 11 on two. Counting flights in a round's ballots left that at 11: the token is handed over here, and no round is held.
Moving the rest within the sender's own host gave 12, since the short gaps were counted on the other.
Taking all of it from the short gaps left a busy cluster with none in 17 runs of 60, which failed `all_cluster_time_and_all_real_time_is_accounted_for`.
