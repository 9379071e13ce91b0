# An order whose caller had gone could undo a later one

**Found by** a model, from what [an earlier fix](late-pause-undoes-a-resume.md) left.

- **It showed** with a proxy that kept a `pause` whose command was then killed. Passed on after `resume`, it paused the cluster. Python's `resume` likewise undid a later `pause`.
  Nothing guarded a fault, a drain or a batch's requests either.
- **Cause:** Only a later try of the same request overtook one. And that was checked on arrival, though a submission may then wait long for the object store.
- **Fix:** A client pings before each order, and sends back the *moment* in the answer: the term and its count of orders. The leader refuses the order with 412 if its
  cluster, batch or host has had another since, or if the term is not its own. It checks that, and the try's number, in one step with the change. A caller that still waits asks again.
- **Tests:** `late_requests::an_order_whose_caller_has_gone_undoes_no_later_one_under_any_leader`, `an_order_whose_caller_still_waits_is_obeyed_whatever_overtakes_it`, and `python/tests/test_late_orders.py`.
- **Cost:** One more round trip for each order, one optional header and one kind of error. Not measured.
- **Limits:** A request with neither header is taken whenever it comes. So is a client's fourth in a row, or a caller that steers in a tight loop could starve a distant one.
  A late start or fork [must be claimed](late-start-leaves-an-unclaimed-cluster.md). A late hold [could undo a pause](late-hold-undoes-a-pause.md).
- **Rejected:** Dates in requests, since callers' clocks may be wrong.
