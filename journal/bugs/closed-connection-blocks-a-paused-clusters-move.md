# A closed connection blocked the move of a paused cluster

**Found by** a tester of the farm, a model, which saw it once.

**How it showed.** It repeated at once with a `pause` between a client's last byte and its close.

**Cause.** A close looks like the end of the client's input, and a paused server never closes its own end.

**Fix.** In a paused cluster a move cuts each `forward` connection whose input has ended.

**Test.** `move_hindrances::a_paused_cluster_does_not_wait_for_a_connection_that_its_client_has_closed`.

**Cost.** A client that has half closed, and awaits the answer of a paused server, is cut by a drain.
