# A late change of a team's share can undo a later one

- **Found by:** A tester, a model.
- **How it shows:** A change of a team's share that a proxy delivers late undoes a later one that was confirmed: after Python's `set_share(max_cores=1)` and then `set_share(max_cores=50)` have both returned, the cap is 1. `lockstep teams` has the same flaw if the leader has changed meanwhile.
- **Cause:** In python/src/lockstep/connection.py (`call`), read: `PUT teams/NAME` is repeated with neither header. crates/farm/client/src/teams.rs:40 numbers its tries, which only the same leader remembers, since crates/farm/controller/src/farm/teams/mod.rs (`set_share`) is no order (`obey`).
- **Why it is open:** No fix has been tried yet. The tester suggested this: make a share's change an order whose subject is the team, and have both clients send its moment.
- **Test:** [its reproducer](../../reproducers/open/late-change-of-a-teams-share-undoes-a-later-one.sh).
