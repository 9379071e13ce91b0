# `start` of a saved cluster is refused once

- **Found by:** The author of [the fix for drains](drain-loses-a-cluster-to-a-cached-base-run.md), a model, by reading. A second reader showed it.
- **How it shows:** `lockstep start FILE` fails for lack of memory on a host whose memory holds only idle base runs. The same command then works.
- **Cause:** The agent evicts its idle base runs after a restore has been refused, and does not try that restore again. The leader repeats a move, but not a start.
- **Why it is open:** A restore has by then written some of its files, so a second try in place needs those to be removed first. Nothing is lost, and no verdict is wrong.
- **Test:** [its reproducer](../../reproducers/open/start-of-a-saved-cluster-is-refused-once.sh).
