# `resume --until` gave a later time, or `running`, if another caller ran the cluster at once

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** Beside threads that renewed a hold with `run`, the reply said `running` within a few steps. An `exec` or a connection runs a paused cluster in the same way.
- **Cause:** The controller waited for the pause, and then asked for the present status. `start --until` and `pause` did so too.
- **Fix:** Each part keeps its status at the pause, until the next `pause` or `resume`. If the present status is not the pause that was due, the controller asks for those.
- **Test:** `exact_pauses::a_reply_shows_its_own_pause_though_a_hold_runs_the_cluster_at_once`, on one host and on two.
- **Cost:** A new command, so the link's version is 6. One more call to each part, only when the cluster has moved. Not measured.
- **By design:** The reply gives the verdict if the cluster has ended by then, and another caller's `pause` or `resume` still overrules this one.
- **Rejected:** Keeping visitors out until the reply has gone, which would make them wait for a caller or a leader that may have died.
