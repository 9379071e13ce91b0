# A newcomer follows the manual

The manual had just been rewritten, and its tests showed only that its commands work. They could not show whether a
stranger understands the pages. So a reader who had seen none of the project followed them.

**The reader was a language model, not a person.** It was told to act as an experienced programmer on a team that uses
kind. During the trials it read only the README and the manual, without the internals. It read the source afterwards, to
write the corrections. It had read each page whole before it typed anything, and it copied the code blocks with a
script, so it could not make a person's slips. A trial with a person is still to be done.

## What was tried

Everything ran on four cores of a busy machine, as root, and reached no host but loopback.

| page | what was done | result |
|---|---|---|
| README | The example. | As printed. |
| The three tutorials | Every command, as printed. The Compose image came from `images.sh`. | Every exit code was as printed. |
| Move a suite from kind | The page's Makefile, with three nodes and a Deployment. A run without `name`, and one without `build`. The fault. | Passed once the Makefile's `docker build` and `kind load` were taken out, since there was no Docker. |
| Run your test suite | The page's tests, `--`, `--each`, `--only-failed`, `inputs`, `results`, a missing tool, a fault and the sweep. | **The sweep exited with 1.** The rest was as printed. |
| Aim faults | Both kinds of role, the expressions, a custom action, `pick`, a pod's deletion and partition, `hit-pods` and `/run/lockstep/fault`. | Two runs went wrong for reasons that the page did not give. |
| Deploy a farm | `up`, a controller with two agents, and two controllers on a folder, of which the leader was killed. | **On `127.0.0.1`, nothing could connect.** On `0.0.0.0`, as printed. |
| Back up a farm | A backup, and restores into the live store, a lost store and a separate farm. | As printed. |

These were not tried: installation, `scripts/demo`, the first download of the node image (it was cached), anything that
needs Docker, `urls`, `kind_paths`, Go and Rust suites, S3, Azure, systemd, the Helm chart, an Ingress, and a restore
while clusters run.

## Stumbles that made a command fail

| page | stumble | rewrite |
|---|---|---|
| farm | A controller on a loopback address serves plain HTTP. The page's `https://` URLs then fail with `received corrupt message of type InvalidContentType`. Only the reference's section on security hinted at the reason. | Step 3 gives the rule and quotes the error. |
| suites | The example's sweep had a `gap` of up to 5 s. The counter's test ended before both of its faults, so the command exited with 1. The page's output depended on a pytest that starts slowly, and the page said only that `untried` is no failure. | The `gap` is at most 100 ms, which passed with and without pytest's plugins. The page says that a test whose runs are all untried makes the command exit with 1. |
| suites | With `--each`, a `[[fault]]` at one minute made the short test `incomplete`. | The page says so, and names `optional = true`. |
| aimed faults | `fault = [...]`, pasted at the end of the file, gave ``unknown key `fault` ``. | The list must come before the first table. |
| aimed faults | `"one follower"` looked built in, and gave ``there is no member `one follower` ``. | The role must be declared. |
| aimed faults | The partition of an idle pod was `incomplete`. The page said when such a fault "has taken effect", but not why that matters. | The paragraph starts with the requirement and its consequence. |
| aimed faults | In the sweep with `pick`, 7 of 100 runs were untried, because no leader had been elected yet. | The page suggests a `gap`. With it, 20 of 20 runs passed. |
| farm | A second agent on the same machine did not join. `examples/leases` was not in the current folder. | Names must differ. The example comes from a checkout. |
| farm | Without `--new-farm`, the controller does not exit, as "refuses" suggested. | It logs an error and keeps waiting. |
| kind | The page said that Docker is needed to build images, but not that `build` itself asks the daemon. | `build` needs a running daemon. |

## Output that the page did not explain

| page | output | rewrite |
|---|---|---|
| all tutorials | Every failure printed `missing from /proc and /sys` and a path, above the real cause. It looked like the cause, the pages had cut it out with `…`, and no page of the manual quoted it. | Each tutorial says to ignore it, and the guide to debugging explains it. |
| first failure, Compose, suites | `after 137ms shared`. | Explained at its first use on each page. |
| first failure | `feedback signals`. `retry` counted "about 274 runs", and then reported 35. The warning that it takes a minute came after the command. | Each has a sentence, and the warning comes first. |
| first failure | The count fell from 5 to 1, and the text described a fall from 1 to 1. | The page says that several increments may be lost. |
| operator | `event: {"antithesis_setup": …}` in the test's log. The pod's status was `Error`, and not `CrashLoopBackOff`. | Both are mentioned. |
| Compose | The first branch printed was `sweep-3`. | Branches are printed as they finish. |
| kind | A missing key gave `test reached the unreachable`. | The page quotes those words, and points to the test's last lines. |
| aimed faults | One fault was reported as `4 faults`, with `remove = true`. | The two pairs of lines are explained. |
| farm | `first@operator`. Repeating the command ran nothing. | The page explains batches, the team's name and the repeat. |
| backups | The test farm listed the real farm's hosts. | The page says why. |

## Sentences that had to be read twice

| page | sentence or word | rewrite |
|---|---|---|
| README | "without waiting those six minutes": which minutes? | The sentence first says that Kubernetes takes six minutes. |
| README | "such as these three", `cpus`, `lockstep retry`. | Three runs in a picture, a member's CPUs, and the command that checks a fix. |
| first failure | "each run has a new random seed", although the Compose tutorial says that a sweep always chooses the same times. | The times are fixed, and the surviving data is random. |
| operator | "`test` runs the install", and "`setup_complete` is the end of the install". | `test` installs the chart. The line about `setup_complete` is put in plain words. |
| Compose | "next to your checkout": why? `fork_at` came before any mention of forks. One command had no sentence before it. | The page gives the reason, says what is forked, and says to run the episode. |
| kind | "Inside the test, `kind` and `docker` are replacements that check that": "the test" is a machine here. | The page says so, in three short sentences. |
| kind | Where does `shop-e2e-worker` come from, and does the node come back? | `lockstep check` lists the names. The node stays off unless the fault has `lasting`. |
| suites | "episode", "verdict", "hosts", `gap` and `[[branch]]` were not explained. | Each is explained, linked or replaced. |
| aimed faults | The example needs etcd and a file name, and `count` makes `etcd0` to `etcd2`. "as if it had `add = true`" and "driver" meant nothing yet. | The page gives the package, the names and links, and says that both faults apply. |
| farm | "Guests" was not explained. Step 4 did not say that the agent needs the token. | The page says "members", and repeats the token. |
| backups | "everything that the farm had confirmed", "work only together with it", "stalls for a minute before that point", "cluster" and "node". | Each sentence names its subject, and the two words are defined. |
| backups | "Test a backup" had no commands. | It has three, which were run. |

The README's section on speed was not rewritten here, because its figures were being replaced. The stumbles were commit
hashes used as names, "each has eight members and nine minutes", "driver", "Shadow's traps" and "the present rules for
memory".

## Messages that the reader could not act on

These belong to the program, and were not changed with the pages. The first, second, fourth and fifth were changed
afterwards. A notice about an aimed fault that found no target still goes to the first member, as those of the network do.

- `https://` to a controller on loopback gives `received corrupt message of type InvalidContentType`, with no hint. With
  `--advertise https://127.0.0.1:…`, the controller even logs that it is listening at that URL, and serves HTTP.
- A notice about an aimed fault starts with the name of the episode's first member, whichever member it concerns:
  ``etcd0: … did nothing, since etcd2 could not undo `leave` ``.
- The same reason gave its time as `50001366241ns`, and said that the fault "did nothing" although its `run` had worked.
- For a test that is too short for its sweep, the error says to check `processes`, `ports`, `paths` and `members`, none
  of which the sweep had, before `gap`. It begins "… is no pass".
- An expired `--new-farm` date gives the same error as no flag.
- `there is no member` for an undeclared role, and ``unknown key `fault` `` under a table, do not name the cause.
- `test reached the unreachable`, `no packet met it` and `core-seconds … on boots and prefixes` use private words.

## What the trial shows

The tutorials, whose commands are tested, all worked. Every command that failed was on a how-to page that no test runs.
Many of the other stumbles were lines of real output that a page had replaced with `…`. When you shorten an output, check
whether the lines that you cut would alarm a reader.

## The second trial

A second reader took the guides that the first had left, and then the reference and the explanations. **This reader was
a language model too.** It was told to act as an experienced programmer who tests a distributed database. Until it had
finished the guides and the reference, it read no source and no internals. It too read each page whole before it typed
anything, and copied the code blocks with a script.

### What the second reader tried

Everything ran on two cores of a busy machine, as root, and reached no host but loopback.

| page | what was done | result |
|---|---|---|
| Write a driver | The Python driver, with and without flushes. `/run/lockstep/exec` with input, a missing member, a member that was off, and a child left behind. | As printed. |
| Test from Python | The pytest example, `may_fail()` and the same test without it, and the script. | As printed. |
| Histories | The Redis driver, the PostgreSQL example, and `check-history`. | **The Redis driver could not start.** The rest was as printed. |
| Search, Check a fix | A search of each `leases` example, and retries that ended as `still_fails` and `fixed`. | As printed. |
| Debugging | `on_failure`, `explain`, `timeline` and `why`. | As printed. |
| Replay, Share a boot | `--strace`, `--pcap`, `--until`, a fork of a replay, three episodes with one boot, and a cached base run. | As printed. |
| Save and move clusters | `save`, `start` and `logs` of the file, and the same over HTTP. | As printed. |
| Monitor, Drain and upgrade | `/readyz`, `/healthz`, the token, `/metrics`, a drain that moved two clusters, a drain of both hosts, and `collect`. | As printed. |

These were not tried: the Go library, `shrink`, muting, instrumented programs, gdb, holds and `forward`, checkpoints,
SIGTERM to an agent, Prometheus and its query, and an upgrade between two versions. `core` and `exec` were tried only on
a member that was off. The reference was read and not run, except to check the rewrites about zones, slow disks, a
killed verdict member and the number of nodes. The pages on performance and known issues were not read. The eleven
guides that neither reader had followed were read afterwards, and not run.

### The second reader's failed commands and surprises

| page | stumble | rewrite |
|---|---|---|
| histories | The first example had no episode, and failed with `No module named 'redis'`, since a member does not see a virtual environment. Copying the package in gave `No module named 'async_timeout'`. | The page has a whole episode with its output, and says how to add a package. So does the guide to drivers. The packages were copied from a virtual environment for that run, and not installed with `pip --target`. |
| histories | With flushes off, a plain `restart` passed, since the seed may keep unflushed writes. | The example has `lose_unsynced = true`, and fails with `lost-write` once flushes are off. |
| histories | A power loss gave `0 unknown`, presumably since the Redis client repeats requests by itself. | The page warns that such retries can look like a bug in the server. |
| faults | A flush of 3 s took 3 s of real time. Only a hint in the guide to debugging said so. | The sections on disks and on warps say so, and name `stall`, whose time is skipped. |
| check a fix | A replay's folder was said to have no plan, but it had a `plan.json`. | That file can exist and hold no plan. |
| check a fix | The progress line counted about 400 runs, and the result counted 60. | The page explains the count, `p`, and the file's own branches. |
| search | The corrected example tried partitions, although the example "allows kills and freezes". | That file has no sweep. |
| upgrade | An empty host still showed `draining`. | The page says so. |

### Pages that disagreed or repeated each other

| pages | stumble | rewrite |
|---|---|---|
| glossary, outcomes, search | A verdict was "whether an episode passed" and also "one of six outcomes", and an incomplete branch had "no verdict". | The glossary has one definition, and says what a search means by "no verdict". |
| glossary, failures | A cause was a group of runs, and also a line of output. | It is the line. |
| README, replay, snapshots, forks and replay | A replay needed the same "version", or the same "build". `--version` always prints 0.1.0. | They all say "build", which the glossary defines. |
| replay | A replay was refused on another "CPU", and needed only the same vendor. | The first list links to the second. |
| replay, debugging, failures | An id worked only "on a farm", and also without one. | It works without one. |
| debugging, replay | One page ran `exec` on a replay, and the other said to fork first. | Both fork first. |
| fork, Kubernetes | A boot served "50 episodes and branches", or "50 episodes, with all their branches". | Both are right. The second page says that stages count differently. |
| farm reference, large clusters | A member took 6 open files, or 4. | The farm reserves 6, and a member usually uses 4. |
| kind | The page said that `ONBUILD` steps are not seen. The reader did not notice that this had been fixed, and was told. | It states the present rule. |
| snapshots, upgrade | Both gave the commands of a drain. | Only the second does. |

### Words that no page explained

| page | words | rewrite |
|---|---|---|
| debugging | `transit`, `short gaps`, `paced`, hand-offs, `TURNS`, `COST`, `WARPS ENDED`. | A table follows the output of `explain`. |
| search | `boots and prefixes`. `2 faults` above `needs 1 fault`. "Base run" was used long before its definition. | Each is explained where it first appears. |
| Python, drivers, fork | Fork, farm, agent, warp, hold, branch, "late member", and the 2 in `kill -ABRT 2`. | Each is explained, linked or replaced. |
| API, commands | `undecided`, `operator`, "a third header", "a header". | A table lists a batch's results. The team is explained, and the headers are named. |
| farm pages | "Node", a "closed" host, and a hash as a release's name. | Each is defined at its first use. |
| glossary | It lacked table, bystander, service, active and random fault, custom action, anomaly, quiet period, report, notice, crash loop, muting, build, paced time, cached base run, finding, retry, whole plan, checkpoint, node, marker file, attempt, live cluster, patience, closed and starved host, and audit. | It has them. It also says that a farm's `retries` have nothing to do with `lockstep retry`. |

### Sentences that the second reader read twice

| page | sentence | rewrite |
|---|---|---|
| drivers | "Each direction takes the episode's `latency`, up to 10 ms." "Only daemons hold it." | Input and output are delayed. A daemon has an example. |
| Python | "Variables are compared by their text." "Its fork, its save, or its last fault." "It writes the search's results and then raises." "Only the process that entered a `with` block ends it." | An example, two sentences, the reason, and what the child process sees. |
| histories | "A separate history, unless another member uses the same name." "So make sure that all members stop writing" did not follow. A missing recovery under the driver's own fault. | A list of two differences, the missing step, and a case that starts with "Suppose". |
| search | "The window is sized for one fault", though the default is 12. "If the run that a branch is forked from had such a period". "After how many numbers the sequence changes". | Both numbers in one sentence, the rule before its example, and what each table of `branch.toml` stands for. |
| check a fix | "Must list the failed run's members first." "Two other times for each run." | The same names in the same order, and a condition on `limit` that no page had. "Moments" replaces "times". |
| replay | "Saved the x87 state … where a five-byte patch does not fit." "Put members on one host that had first run on hosts with different files." | The instructions are named. Two sentences. |
| fork | "To share faults too … The same applies to faults that members inject." "Nor do episodes with `computing = "free"` and no `seed`." | The situation comes first, and the rule is stated positively. |
| snapshots | "Otherwise they start at T, provided that an earlier start took at least 2 s." "A third of its remaining distance." "The deadline of its drain comes at that moment." "Failed by itself." | Each says what is stored or what happens, in order. "By itself" has an example, here and for `flaky`. |
| monitor | The query. | A sentence says what it adds and what it caps. |
| outcomes | "In the wrong folder, found too late, or cut short." "That instance of the command." "If faults excused none of its errors." | Each case is spelled out or linked, and an instance is defined. |
| episodes | "Whatever the fault would add to the episode's `latency`, it adds to the zones' delay." "The `gap` starts once `overlap` leaves room." | An example that was measured, and the default case. |
| guests | "Counts memory that can outlive a process before handing it out", in the rule's first sentence. | The rule names only the victim. Shared memory is left to the list below it. |
| commands | "A `resume` with no `--until` ends that possibility." "Forked in the order of their times." "If the hold is lost". | Each says what happens. |
| Compose, Kubernetes | "A third longer than the faults take." "So is a path that no service can write." "A quiet period also lasts for … and starts at". "Minus three." | 4/3, a whole sentence, two named periods, and 1,997 nodes. |
| API, farm reference | The pause of an owner's lease. The leader's reply to a ping. "Blocked by episodes that started before its wait." | A list of two cases, the forwarding, and two sentences. |
| explanations | "You cannot replay a run with a fixed program." "A change that calls a program which no host has simply fails." "A margin … of less than a factor of two." | "After you have changed a program", a sentence about the test, and advice on what to allow. |

One rewrite was wrong at first. It said that a run must reach its `fork_at` to pass, and a run showed that this holds only
for an episode with branches.

### Messages that the second reader could not act on

These belong to the program, and were not changed with the pages.

- `lockstep core` for a member that is off says that it "has no process 2", and talks of `relaunch`. `exec` says that the
  member is powered off.
- `retry` of a replay's folder says that the results "lack `plan.json`", though the file is there.
- `workers = 1997` is refused with "the most is 1997". The limit includes the control plane.
- `4 of its clusters had not moved by the deadline or the loss of a host, and failed` joins two causes.
- `lockstep fault` prints `in force at`, where the manual says "active".

### What the second trial shows

Of eleven guides, one had an example that did not work, and it was the one example that lacked its episode. Most other
stumbles lay between pages: each writer had used one word consistently, and the writers differed. A glossary that is
written beside the pages, and not after them, lacks the words that the pages turn out to need.
