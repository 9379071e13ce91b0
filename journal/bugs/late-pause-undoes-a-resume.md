# The first try of a `pause` could arrive after the next `resume`

**Found by** the tester of the clients, a model, as a lead: a `pause` whose caller had hung up took effect once in 20 tries.

- **It showed** with a proxy that kept a `pause` and cut its connection. The command sent it again and succeeded, `resume` followed, and the kept request paused the cluster.
- **Cause:** The client took `pause` as safe to repeat, which it is only until the next order. So are `drain` and a batch's submission.
- **Fix:** The client numbers the tries of such requests, and the leader refuses one that a later try has overtaken.
- **Test:** `loose_ends::a_pause_that_was_sent_again_does_nothing_when_its_first_try_arrives`.
- **Cost:** One optional header, and a scan of up to 16,384 ids for each such request that writes. Not measured.
- **Left then, and mended since:** A try that also [outlasted a change of leader](late-try-outlasts-a-change-of-leader.md), and a request that [was never sent again](abandoned-order-undoes-a-later-one.md).
