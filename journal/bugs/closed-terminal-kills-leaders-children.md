# Closing a terminal killed a living leader's children

**Found by** a model that tried cases from public bug reports. The leader handled `SIGHUP` and lived on.

**Cause.** The close signalled the leader's group and the foreground group at once.

**Fix.** It signals the leader alone. The foreground group is remembered, and is signalled when the leader exits.

**Test.** `only_the_leader_is_hung_up_on_until_it_exits` in `io_terminal_ends.c`.

**Cost.** None that is known. Speed was not measured.
