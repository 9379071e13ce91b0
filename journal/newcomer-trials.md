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
