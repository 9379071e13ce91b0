# Running Compose files

**Problem.** A model tried 14 public set-ups for Antithesis, and none ran without a rewrite, though the engine ran the three that it ported by hand.

## Reading the file

| option | verdict |
|---|---|
| Call `docker compose config` | Argued. Exact, but `check` would need Docker, and errors would have no lines. |
| `compose_spec` 0.3 or `docker-compose-types` 0.24 | Argued from their descriptions. They are typed models of a finished file, and the work is before that: variables, `extends`, `include`, `!reset`. Refusing a key needs to know which were not used. |
| `saphyr-parser`'s events, and a tree in which every scalar is text with its line | Built. Each reader takes its keys, and what is left is refused by name, so a key that nobody thought of is never ignored. |

The judge is Docker Compose 5.5.1: a file and what `config` makes of it must give the same members, and commands and environments are also compared with its JSON.
That holds for 31 files of all 14 set-ups. A 32nd is not YAML, and both refuse it. The comparison corrected two guesses: an `env_file` sees the service's own
`environment`, and `12345678.5` reaches a program as `1.23456785e+07`. `dotenvy` was passed over since `.env` needs Compose's own `${A:-b}`.

## Who starts services

| option | verdict |
|---|---|
| A supervisor program in each guest, which talks to the others over the network | Argued. Partitions and kills would hit the supervisor, and `ps` would show it. |
| Boot a member only once its dependencies are ready | Argued. `start` is a constant in sharing, placing and the verdict. |
| Boot all at 0 and hold the command. Kernels run health checks, and their news reaches every part at a stop | Built. The state is in the world, so forks, snapshots and replays needed no code. |

## Forking at set-up

Faults, forks, trunks and the search all go by cluster time, and each boot completes set-up at a time of its own.

| option | verdict |
|---|---|
| A probe run, and then a fixed `fork_at` with a margin | Argued. It doubles the first boot, and a slower boot meets faults in its set-up. |
| Relative times everywhere | Argued. Kept trunks, sequels and recordings would all change. |
| The episode is relative until set-up is complete, and the world then shifts it | Built. The controller never looks inside a trunk's times, so the agent reads them as relative. A search subtracts each run's own time from its record, and a job that follows a recording goes out in cluster time. |

A shifted episode must do just what the relative one did, so nothing that guests see may depend on which it is. The first wait for services that never send the event broke that rule, and was also
too short: at one minute, a test whose set-up took 100 s got its faults at 65 s. It is now a setting of the episode, five minutes, and absent where the file asks for the event or has templates.

A leader that inherits such a trunk reads its clock as a relative time, takes it to be past its fork, and replays it. That costs time and no verdict, as `a_new_leader_counts_from_set_up_too` checks.

## Templates

The rules are from Antithesis's reference page, as far as a stored copy showed it, and from its `faults.md`. Each draw is a hash of the present seed and a counter, so any fork
goes its own way, and the search needs to know nothing of commands. The template and `first_` are drawn after the fork, since set-ups draw their own configuration there.
The cost is that faults which come during `first_` are left out.

**A bug on the way.** A command that hung until `limit` passed: each part's claims spoke only of verdict members, and there was none. Its test was seen to fail.

**More false passes,** all from ending a run because nothing was left to do. A kill of the client cut etcd's singleton driver short in three branches of six, which then passed with no check. A model that tested the first
version found three more: a `finally_` that was skipped once the services had exited, a service that never started, and a template with only misspelt commands. A run now passes only if what its set-up asks for has run.

## The public set-ups

Images were built from Debian's programs and PyPI's packages, and no Compose file was edited.

| set-up | result |
|---|---|
| postgres-workload | Passes, with PostgreSQL 15 in place of an instrumented 18. All its `always` hold. Five `reachable` are not reached, four of them about outages. |
| `etcd-docker` of antithesishq/examples | Passes whole, with etcd 3.4. All five assertions are reached, and the two about failed requests are never true. |
| avpai-dinosaur/dbdb | Passes whole, built by its own Makefile with the C++ SDK and coverage, and all five assertions hold. A search of 25 s found three failures: a torn read with no fault, and a lost key and a crash after a kill. |
| hands-on-tutorial-1 | Was refused for `dns_opt`, which now works. It ran for 47 s with no failure, and was then stopped for want of cores. |
| etcd-test-composer | Passes with etcd 3.4 and its Python driver, whose three assertions hold. Its Go, Java and Rust commands were not built. |
| etcd | Its Compose file runs and replays with etcd 3.4 on the shared volumes, and a stand-in client finds each acknowledged write in all three logs. Its own client needs Go modules, which this machine cannot get. |
| aardvark-arena, glitch-grid, hashicorp-raft-poc, valthree, Formance, Filecoin | Only `check`ed, for the same reason. |
| Bitcoin, Cardano, Namada, rippled, the message queues | Only `check`ed. Their servers were not built. |
