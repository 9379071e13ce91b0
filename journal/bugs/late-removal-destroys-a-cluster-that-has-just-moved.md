# The leader's own late removal destroyed a cluster that had just moved

**Found by** a tester of the farm, a model, and at the same time by another model's reading.

**How it showed.** The leader died early in a move, on a slow store. The next moved the cluster, which then vanished from both hosts and stayed listed.

**Cause.** The first try's leftover part was to be removed after the next commit. By then the second try had put the cluster there.

**Fix.** That order is checked again, under the lock, as it is sent. Each try begins by clearing its new hosts, in the order of their links.

**Test.** `a_removal_that_has_waited_for_the_store_spares_a_later_move_to_that_host`.

**What failed, or was rejected.** The leader still learns that a host lacks a part only when that host connects. No other way to get there is known.
