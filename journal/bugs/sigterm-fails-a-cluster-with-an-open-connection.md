# SIGTERM failed a cluster that had an open connection

**Found by** a tester of the farm, a model.

**How it showed.** An idle `forward` or an open `exec` kept it on its host until the deadline, beside a free host.

**Cause.** A move waited for connections with no end.

**Fix.** Once half of a drain's time has gone, a move whose new host is ready cuts them, and tells their callers why.

**Test.** `move_hindrances::open_connections_are_cut_in_time_for_the_deadline`.

**Cost.** A command that would have ended in the second half is cut. A drain with no deadline still waits.
