# A `kind` and a `docker` inside the test

**Problem.** Of 15 projects that were surveyed, 12 use kind, 12 load images, and 12 fetch manifests by URL, all from inside their suites. A guest has no Docker and no network.

**What suites call.** This was read from kind's source at 0.34.0-alpha, and from the Makefiles of kubebuilder's scaffold, RabbitMQ's cluster-operator, the OpenTelemetry operator, Zalando's postgres-operator and etcd-druid.

| habit | seen in | what followed |
|---|---|---|
| `get clusters`, and `create` only if it is not listed | kubebuilder, RabbitMQ, OpenTelemetry, etcd-druid | the cluster is not listed until it is created |
| `delete` first if it is listed | Zalando | the same, and a first `delete` is harmless |
| `kind load --name X docker-image` | OpenTelemetry | flags may come before their command |
| `bin/kind`, which `go install` makes, as a link to `bin/kind-VERSION` | kubebuilder, RabbitMQ | `kind_paths` writes through links, and dates the file after its folder |
| `docker buildx build --build-arg GIT_COMMIT=...` | RabbitMQ | `varying_args`, since the test has no `.git` |
| `docker run`, `docker exec` | Zalando, etcd-druid | refused. These two cannot run as they are |

## Is the cluster listed before `create`?

- **Listed from the start.** Four of the five would then skip `create`, and their `--config` would never be compared with the episode's. A suite for three nodes would pass on one.
- **A key for each habit.** It is one more thing to know, and its default is wrong for half.
- **Not listed, but usable.** Chosen. A suite that expects CI to have made the cluster gets `kind create cluster &&` in front, as in its CI.

The first plan refused every `create` after a `delete`. But `kind delete cluster; kind create cluster` is a common first line. What matters is whether the cluster was used before.
Listing all objects twice would miss nothing but is slow, and managed fields miss deletions. Guests' disks keep no access times. An inotify watch on the kubeconfig is exact enough, and errs towards refusing.

## No stale image

A command that exits with 0 may have built another tag, or nothing, or have left its result in a builder's cache. `docker save` would then give last week's image.

- **Compare ids before and after.** A build that is wholly cached keeps its id.
- **`LastTagTime`.** It could not be tried without Docker, and Podman lacks it.
- **Take the name off first.** Absent before and present after is proof, for any builder. Chosen. The old image keeps a second name meanwhile, so a failed build loses nothing.

Matching only the tag inside would let a suite build `old` and `new` under one name, and test the same image twice. So a script on the build's `PATH` notes the real `docker build`, and the test's must equal it.
Files that git ignores were at first not compared: a Go program that the Makefile compiles before `docker build` has other bytes inside, where there is no `.git` to stamp it with. That was [a false pass](#what-a-tester-found).

Suites write `kind create cluster || true`. So a refusal that changes what is tested is also a broken assertion, which no exit code can hide.

## URLs

A proxy variable would also catch requests for the API server and for Services, and not every client heeds one. So the names go in `/etc/hosts`, and the test trusts an authority that is made inside.
`REQUESTS_CA_BUNDLE` was left unset, since `requests` lets it override a session's own authority, and so the cluster's. The authority is added to `certifi`'s file.
Another path on a served host gives 403 and not 404, which a suite might take for a fact about the world.

## Trials

Each project ran its own Makefile, with one added file. Times are from one run each, with a debug build on four cores of a busy machine. The first three were written for this, by a model.

| project | lines added | what it did | wall time |
|---|---|---|---|
| shell | 8 | a kind file on standard input, its own `KUBECONFIG`, `docker save` piped to `kind load`, wget, a mapped port, `export logs` in a trap | 26 s, with the boot |
| Go | 8 | `make e2e` around `go test`, and `http.Get` | 61 s, with the boot and a first compilation |
| pytest in `.venv` | 9 | a fixture that deletes, builds, creates and loads; the Kubernetes client; `requests` | 14 s, from a kept boot |
| kubebuilder's `testdata/project-v4` | 9 | `make test-e2e`, with its Makefile, `config`, Ginkgo suite file and `test/utils` as they are | 105 s, with the boot and a first compilation |

The pytest project first failed in `requests`: only environments on `PATH` got the authority, and its Makefile names `.venv/bin/pytest`.

**What was stood in for.**

| the real thing | here |
|---|---|
| Docker's engine | `crates/cli/tests/kind_suites/machine/docker`, a script around umoci and skopeo. So `images`, `inspect`, `tag`, `rmi` and `save` have never met Docker |
| github.com and other sites | a proxy on loopback that answers for them |
| kubebuilder's operator and Dockerfile | BusyBox's httpd, since no Go modules could be had. Its Go sources were removed, and so were the specs after the first |
| cert-manager | two CRDs, and a pod that makes the webhook's Secret |
| controller-gen, and the real kind in `bin` | scripts that do nothing |
| Ginkgo and Gomega from a module proxy | Debian 13's, in `vendor` |

kustomize was conda-forge's. kind itself was only read.

## What a tester found

The tester was a model that wrote none of this. Times are from one run each, with a debug build on four cores of a busy machine.

**Another operator, from the manual alone.** ClusterSecret is a public kopf operator with a CRD, RBAC, a chart and ten `unittest` cases, whose workflow runs kind.
With an episode of 7 lines and no file edited, all ten passed, in 51 s with the boot. Docker's engine was a script, and the base image had Debian's Python 3.11 and the operator's pinned packages.

| what stopped the reader | what changed |
|---|---|
| The page spoke only of a Makefile that calls kind, and here the workflow does | A section for such projects |
| `set = { image.tag = ... }`, as Helm spells it, gave "write text in quotes" | The message and the manual say to quote the key |
| The workflow's `kindest/node:v1.31.0` was not to be had from conda-forge here | The row links to the releases. The error already said how to list them, and the default was used |

**The sample operator** has a webhook, a chart and a failover test. Its episode has 7 lines, and no file of it was edited. All ran as `nobody`, outside the checkout, with a `PATH` that had no Kubernetes program.

| command | result |
|---|---|
| `lockstep run episode.toml --images build`, with an empty cache, and an eighth line that gives Helm the names `acme.test/team/*` | Passed in 129 s, with the nodes' image |
| `lockstep up --hosts 3`, and there `lockstep run episode.toml failing.toml --images build`, with the chart's own names `registry:5000/*` | The first passed on `host0`. The second, which kills the workers at 20 s, failed on `host1` |
| `lockstep replay out/failing` on that farm | Failed on `host0`, with the same digest and the same bytes of each member's output |

**Mended.** [A rebuilt program](bugs/rebuilt-program-passes-with-the-first-image.md), [a pretended pull](bugs/pull-of-a-built-image-is-pretended.md), [a killed build](bugs/killed-build-takes-an-images-name.md),
[URLs that never changed](bugs/url-is-never-fetched-again.md), and [a search that killed the registry](bugs/search-kills-the-registry.md).

Comparing every new file of a context was the simplest cure for the first. But pytest writes `__pycache__` before any fixture runs, so that would refuse most Python projects.
So the Dockerfile's `COPY`, `ADD` and mounts say which new files count, and all do if it has a variable or anything else that is unclear. A base image's `ONBUILD` [came later](bugs/onbuild-of-a-base-image-was-not-compared.md).
An ignored file that the test lacks was at first not compared, since that refuses each `COPY . .` beside a `.venv`. But `rm -f local.env; docker build` then passed with an image that had the file,
and from inside it looks the same as a suite that never touched it. Sending such files to the test would tell the two apart, but would put a `.env` that only a builder's stage sees into the results. So the build is refused, and the message gives the one line that declares them all.

**What held.** The stand-ins worked with `each`, a sweep of restarts and a search. After an edit of the image's source, both a kept `run` step and the test had the new image.
A `retry` ran the old image before (3 of 3 failed) and the new one after (0 of 3).

**Left as it is.** `check --images` runs the builds, and the preset `KUBECONFIG` works after a `delete`. The manual says both.
