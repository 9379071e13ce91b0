# One hung write stalled a lone controller

**Found by** a model that tested the store, restores and backups. For 30 s, and commands gave up after 20.

**Cause.** An entry got no second try beside the first, and a command whose first request timed out took the farm for absent.

**Fix.** The leader's requests for the log are sent again after a second. A command whose request was taken and not answered now waits as for a change of leader.

**Test.** `a_write_that_is_never_answered_costs_a_second`. It was not run on 9b1f49ad, and the wait of commands has no test.

**Cost and limits.** A store that takes over a second gets those requests twice.
