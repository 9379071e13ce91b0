# A loop of panics passes a search

This is what was left of [crash-loop-passes-a-search](crash-loop-passes-a-search.md), which has who found it. A panic's exit code is an ordinary one, and a client that exits while a fault keeps its server down loops just the same.

| option | verdict |
|---|---|
| Fail on Go's 2 and Rust's 101, or on a line with `panic` | Argued. It misses `log.Fatal`, Java and Python, and fails clients that panic on a lost connection. |
| Fail after some number of quick exits | Argued. The client gets there in any long partition. |
| Fail whoever is not running at the end | Argued. The client may be in a backoff of a minute, and a server that panics after 20 s is mostly running. |
| An error is excused if the service then recovers | Built. |

**Fix.** A service has recovered once it has run for a minute, or has exited with 0. It fails the episode by exiting with an error two minutes after its first such exit, after set-up and after the last fault, with none in force.
A run whose `duration` is over undoes its faults and waits for one or the other, so a fault near the end, or one that is never undone, hides nothing. Both times shrink with a `limit` below eight minutes.
The reason names all that are failing, since a server's clients loop with it, and the culprit is one that depends on none of the others.

**Cost.** A run in which a service exited with an error lasts up to two minutes of cluster time longer. A verdict member's exit still ends the run at once, so there a younger loop has only its notices.

**Test.** `a_restart_policy_excuses_errors_only_if_the_service_recovers`.
