# `shrink` turned an aimed shutdown into a power loss

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** It dropped the shutdown and kept the `restart`, which a correct Redis fails too.

**Cause.** The rules against harsher plans did not look inside an aimed fault.

**Fix.** They hold for each member that it might choose. See [faults that have an id](../fault-identity.md).

**Test.** `a_restart_that_may_have_found_its_member_off_goes_with_the_aimed_shutdown`.
