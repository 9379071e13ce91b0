# Does what users have of 0ff946fc still work?

A program that followed that release's manual must go on working, but for the changelog's upgrade steps, and all that it stored must open whole.
A model checked both with 0ff946fc's own binary and tree, against a release build of about 84c89374. It had six cores, shared with other work, so no time here is a measurement.

The check found no loss and no changed verdict. It found one upgrade step that the changelog lacked, [one false pass](bugs/loop-under-the-tests-load-passes.md) and [one wrong cause](bugs/old-junit-file-behind-a-system-link-is-the-cause.md). 0ff946fc has that false pass too. The runs below came before ec39718c narrowed it.

## Examples

No file was changed. Each run had an empty cache and its own `--seed`, counted from 1.

| examples | seeds | result |
|---|---|---|
| the 14 that must pass outside `kubernetes/`, with `retries`, and `compose` with `--duration 20s` | 20 | all 280 runs passed |
| `leases/unfenced.toml` | 20 | each exited with 1 for the lost update |
| the nine of `kubernetes/` that have drivers, seven of them on the kubeadm cluster of shell scripts | 5 | all 45 passed |
| `pytest examples/kubernetes`, on `cluster.toml` | only 1 | its three tests passed |
| `profile.toml`, which computes for minutes and has no faults | only 1 | it passed |
| the four hunts of NATS and Redis, with `search --first` | only 5 or 6 | all 23 searches found a failure |
| the three hunts of etcd, `statefulset` and `kubelet` | only 1 | each found a failure |

`etcd-alone` and `etcd-locks` found nothing in their first two minutes, which gave them 217 and 35 branches. With the same seed and more time, they found a failure in branches 822 and 99.
The programs of the shell cluster were already on the machine, from a nearly identical `install.sh`, so that script was not run.

## Stores, backups and results

`benches/upgrade_stores.py` has 0ff946fc finish two batches and a search, start a batch of 60 and a search, and queue another batch. That farm has a team with a share, a token and a revoked token.
The script makes a backup, kills the controller and the agent, and starts today's on the same store. It then restores the backup into a second store, and checks that in the same way.

| store | collected files that are as they were | the rest |
|---|---|---|
| a folder | all 559 | Each of the 60 episodes has one verdict, and those given earlier are unchanged. The queued batch passes, and the running search finds its failure. The tokens, the share and the label are kept. 300 views of the web page open. |
| its backup | all 559 | the same |
| SeaweedFS | all 557 | the same |
| its backup, also in S3 | all 557 | the same |

**Wrong guess:** that `record.json` would be unchanged. It lists the folder's files, and `collect` now adds `plan.json`. The script allows new files, and still requires every old one.

`logs`, `explain`, `timeline` and `failures` read the folders of 0ff946fc's `run`, `search`, `shrink`, `replay` and `collect ID`. `failures --against` knows an old folder's causes, and `run --only-failed` continues from one. `replay` refuses them, and names their version.
A farm of 0ff946fc's `up --data` opens with no new flag. The two releases took turns on one cache folder, twice each, and every run passed.

## The programs of the old manual

The tutorial, both programs of `python.md`, and the walks through `commands.md` and `teams.md` pass unchanged. The program of `drivers.md`, and its history as a line of JSON, give the same verdicts on both releases, with and without a planted bug.
No command has lost a flag, and `report.json` has lost no key. `up --data` needs `--new-farm` for a new folder, which is an upgrade step.

Of 0ff946fc's 177 Python tests, 145 pass unchanged with today's client, and 17 more once `LOCKSTEP_NEW_FARM` is set.

| other tests | why they fail | in the changelog |
|---|---|---|
| ten | They expect a failed cluster, or a wait for a crash loop, under pytest. | yes: `may_fail()`, and the rule for loops |
| one | Its Compose service exits, and nothing gives the verdict. | yes: `--verdict` |
| one | Its history has no operation. | yes |
| one | It lists an uploaded JUnit file in `results`, and such a file is now left out. | only as a fix, so it is now a step too |
| two | They match text on the web page that has changed. | The page's text is not an interface. |

## Installing

The job was `zones.toml`, outside the checkout. It has three control planes, three workers, a load balancer and a test, and one zone loses power.

The package of `scripts/deb` went into a root of its own. As `nobody`, with an empty home, its program passed `doctor`, built the nodes' image and passed the job.
`cargo install --locked --git` built 76ac6cbf from nothing. That program passed `doctor` and the job too, as the same user, and so with the nodes' image already built.

pip installed the Python client from a git URL into a new virtual environment, and all the Python runs above used that copy.

## Six fixes that nobody had tried to break

| fix | variations | result |
|---|---|---|
| [A loop among frequent faults](bugs/crash-loop-among-frequent-faults-passes.md), under pytest | 15 tests of a broken server, with five kinds of fault, six faults as the test's last act, a fork and a skip; 6 of a sound client | All 15 fail. Five sound tests pass, and the sixth outlasted the default `duration`, as its message said. |
| [`retry` of an old folder](bugs/retry-takes-an-earlier-releases-replay-for-a-whole-plan.md) | 16 folders, written by 0ff946fc or collected again from its store, each with no fix, half a fix and a whole fix | Half a fix is never `fixed`. A whole fix is `fixed` only for a batch of `run` that is collected again. The message says that `plan.json` is missing where it only has a null `plan`. |
| [A random loop of a service that needs the tests](bugs/drawn-loop-of-a-service-that-needs-the-tests-fails.md) | 26 episodes, with late heals, short limits, capped restarts and broken services | No false failure. Two were [a false pass](bugs/loop-under-the-tests-load-passes.md), of the opposite case: a service that crashes only while the tests run. It is narrowed. |
| [A copy at `memory.max`](bugs/copy-that-kills-a-holder-of-memory-files-is-killed-too.md) | 12 ways to copy, against three kinds of victim, with charged and with free computing | All 72 killed whom we expected, and the copies that were read back were whole. Linux did not judge these. |
| [An old JUnit file behind a link](bugs/old-junit-file-behind-a-link-is-the-cause.md) | 18 layouts | Every verdict is right. Four give [the old cause](bugs/old-junit-file-behind-a-system-link-is-the-cause.md), through a link of the host or one that the member made. |
| [Scattered shared memory](bugs/scattered-shared-memory-is-slow.md) | 13 programs, with charged and with free computing; two also with forks and replays | The four that fit pass, with their data whole. None of the nine that do not fit passes, however briefly it is over the limit. |
