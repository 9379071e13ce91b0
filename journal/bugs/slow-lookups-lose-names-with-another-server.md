# Slow lookups took the members' names from a member with a name server of its own

**Found by** a run in which `/etc/resolv.conf` named another server. With `delay = "100ms"`, `getent hosts` of another member failed. No release had this.

**Cause.** Any `lookup` fault turned the members' lines of `/etc/hosts` into comments. Only the built-in server is known to have those names.

**Fix.** The lines become comments only if that server is the first in `/etc/resolv.conf`. Otherwise the fault meets just the lookups that a server gets anyway, and with none the run is `incomplete`.

**Test.** `slow_lookups_take_no_name_from_a_member_that_asks_another_server`.
