# Removals side by side failed on a full etcd

**Found by** a tester of the controller, a model.

**How it showed.** Of four `cancel --delete` at once, three exited with `another controller leads`, though none did.

**Cause.** Each loaded the farm for itself and claimed the same next number of the log, and the losers did not try again.

**Fix.** A controller takes them in turn, apart from the wait for a lease. One that loses to another controller loads the farm and tries again after a random pause, while etcd's head stays the same.

**Test.** `a_full_etcd_says_so_and_the_farm_goes_on_once_it_has_room`, which now removes five batches at once through two controllers.

**Cost.** None known.
