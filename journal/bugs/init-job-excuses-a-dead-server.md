# An init job excused a server that died at once

- **Found by:** A tester of the fixes to verdicts, a model, as a lead.
- **How it showed:** With a `duration`, the run ended as soon as both had exited, and passed.
- **Cause:** [Any one job](server-that-exits-at-once-passes.md) was enough, since a job may tell its server to stop.
- **Fix:** Each server needs evidence of that. A job ran after its start, and another member was in touch with it: by a connection, data, a command, or a change to a shared volume if it ran for a second. A service whose completion another awaits needs none.
- **Test:** `a_job_excuses_a_servers_early_end_only_if_it_may_have_asked_for_that`.
- **Cost:** Until a service has heard from another member, each of its receives looks up the sender. Not measured. A job that has `ports`, talks to nobody and ends early needs `verdict = true`.
- **What failed, or was rejected:** The order of the exits alone shows nothing: an init job may outlast the server that died.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
