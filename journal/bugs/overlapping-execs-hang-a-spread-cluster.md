# Overlapping commands hung a spread cluster, which could then run free

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** About 1 round in 100 of three overlapping `exec -- true` hung on a paused cluster with two hosts. If its caller gave up, the next command left the cluster running free.

**Cause.** The holder booked a caller's stop at the highest limit that it had granted. A host may vote short of its limit, so a stop that was asked for later could be booked
earlier. If that one paused the cluster, the first was out of reach until the cluster next ran. The model had only ever one caller's stop in a full search, and its random runs asked for no order.

**Fix.** A caller's stop has no time of its own, so each booking puts all of them at the present floor again, in their order. That is what asking for them now would do.

**Considered.** Booking a later stop no earlier than the last would keep the order, but would leave both beyond a pause that a guest's stop brings.

**Tests.** `protocol::model::callers_stops_keep_their_order`, which finds the fault in 4,529 states without the fix, and the same rule in every other run of the model. The tester's script passes.

**Cost.** One pass over the few booked stops in each decision. Not measured.
