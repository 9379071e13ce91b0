# A caller that hung up while the store stalled left its clusters behind

**Found by** the tester of the clients, a model.

**How it showed.** `fork` was interrupted in a stall of etcd, printed no id, and left three copies.

**Cause.** The handler had returned, so nothing noticed the caller go while the reply waited for the store.

**Fix.** `fork` and `start` wait for the store themselves, and remove their clusters if the caller goes meanwhile.

**Test.** In `farm/placing/tests.rs`: `a_fork_or_a_start_whose_caller_goes_while_the_store_stalls_leaves_nothing`.

**Cost.** None.
