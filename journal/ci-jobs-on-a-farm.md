# What a CI job needs of a farm

Trials of 0ff946fc with stand-ins for a company's set-up found five ways in which a sound CI job went red, or paid for nothing. `ci_jobs.rs` has a test for each.

| problem, as measured | chosen | rejected, and why |
|---|---|---|
| Behind a relay that ends TLS, commands said "the token is not this farm's" | The caller declares `LOCKSTEP_TRUST=system`, and the refusal names that | *Accepting either certificate.* The farm's own token would then go to whoever has a public certificate for the name, and the manual promises that each end knows that the other has the token. Python would also have to try two server names, since an Ingress routes by the real one and the farm's certificate has `lockstep.invalid` |
| In an outage of the store of 120 s, 45 of 85 `run` commands exited with 3, though the farm lost nothing | Once its batch is accepted, a command waits for up to an hour while any controller answers `/healthz` | *A longer patience for all commands.* A farm that is gone looks different from one that waits for its store, and should still be reported in a minute. *A flag.* The default would have stayed wrong |
| A superseded job exited with 3, as in an outage, and a late job of an older change cancelled the newer | Exit code 4, and `--supersede-order N` | *Ordering by when the command began, or by the commit's date.* A job that is run again begins late, and a rebase changes dates. Only the CI system knows. Ended batches count too, so that an old job cannot run once the new one is done |
| 0ff946fc's `run` had its whole batch run on a later farm, and then could not read `episode.json` | Commands send the versions of episodes and recordings that they read, and the farm refuses others | *Refusing every earlier episode.* Programs that use the API may go on writing those. Released commands send no such header, so they are known by numbering their tries, which only the internals describe, together with an earlier episode. *Comparing builds.* Every patch would lock all callers out |
| A follower whose leader advertised a name that did not resolve was ready, and every call through it took 60 s and failed | `/readyz` asks the leader, and waits 0.8 s | *Remembering the last forwarded request's fate.* A controller that is not ready gets no requests, so it would never learn better |

The leader's own readiness does not touch the store. It stops leading within its lease if the store is away, and a probe needs no token, so it should cost no request to S3.

## What a tester found

The tester was a model that wrote none of this. It found that [a command which was told to stop stayed for the hour](bugs/run-that-is-told-to-stop-stays-for-an-hour.md), and that [a local farm's token went to the HTTP proxy](bugs/token-goes-to-a-proxy-in-the-clear.md). Both are mended.

0ff946fc's `run` and `search` were refused before anything ran. The unreleased 59f76a03 has today's format numbers, so its batch ran, and it could not read the results.
An older job exited with 4 and wrote its JUnit file. If the controller refuses an emptied store, `run` prints why and keeps waiting, since the right store may come back.

A second tester, also a model, looked for an exit code of 0 that should not be. It used a release build, two controllers and SeaweedFS, and tried each case once.

| tried | what happened |
|---|---|
| A relay that ends TLS, and then closes idle connections, ends a stream of verdicts early, or answers 502 to three requests in ten | `run` exited with 0 or 1 as it should, and had every result. |
| The relay answers 200 with HTML, or with an empty list of verdicts | It exited with 3, and JUnit had errors. |
| The store is down for 80 s | Both accepted batches were collected whole, one with its failure. `/readyz` gave 503 meanwhile. A frozen leader's follower gave 503 too, until it led. |
| Superseded jobs: late, run again, collected, of another team, and through a change of leader | Each old job exited with 4. With `--detach`, a late job exits with 0 although its batch is cancelled at once, and `collect` then gives 4. That was left, since a detached command reports no verdict. |
| `--only-failed` with files, branches, new files, `--fail-fast` and `--detach` | No partial batch passed. But it [ran the passes of a `--brief` run again](bugs/only-failed-runs-brief-passes-again.md). |
| Collecting 100 verdicts from a new leader | That took 101 reads and one listing. |
| The autoscaler's metrics with `--jobs 1`, with every host drained, and after a cancel | They were as the manual says. |
| The page's text for cancelled, superseded, partial and stopped batches | The tiles added up, and the reasons were right. It was not opened in a browser. Drained hosts count in "3 of 3 hosts up". |
