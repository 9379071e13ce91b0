# A `corrupt` of own and shared files passes, though it spares the shared

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** `/*/db` matched a small file of the own disk and the data on a shared volume. The data was never damaged, and the run passed.

**Cause.** Any match on the member's own disk counted as having acted.

**Fix.** The kernel also says whether the path has a file with data on a shared volume, and the run then owes the fault, as for a `wipe`. Episodes of earlier formats do not.

**Test.** `compose::ledger::a_corruption_of_own_and_shared_files_is_owed`. No tester has tried to break the fix.

**Cost.** Such runs are incomplete until the path is narrowed.

**What failed, or was rejected.** To damage the shared copy was not tried: a member that is off cannot get the lease.
