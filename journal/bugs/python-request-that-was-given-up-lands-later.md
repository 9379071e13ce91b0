# A request that the Python client had given up landed later

**Found by** the tester of the clients, a model.

**How it showed.** `advance_to(0.5)` raised, since a follower had stalled. The follower woke during a later `advance_to(5)` and passed the old request on, and that call returned at 1.5 s with no error.

**Cause.** Nothing told the leader that the order was old, and `advance` did not look at the clock that it got.

**Fix.** [Moments](abandoned-order-undoes-a-later-one.md) mended the first. `advance` and `advance_to` now raise if they end short.

**Checked.** The tester's script no longer reaches the case, since the ping before an order finds the stall. With the follower stopped between the two, it passed 3 times of 3.
Through a proxy, the command's abandoned `fault`, `resume` and `resume --until` each got 412 after a later order.

**Tests.** `test_late_orders.py`. **Cost:** an `advance` that another thread's `pause()` stops now raises.

**Limit.** An order that was given up may still land if no later one has come.
