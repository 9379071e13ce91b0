# Compose declares what it used to guess

## The problem

0ff946fc guessed four things about a Compose run: whether an exit was a test, whether a `wipe` that left a shared volume alone had mattered, whether
a read there would have been cached, and which of two paths a mount should take. Each guess had been refined several times, and nine bugs were open
in them, five of them false passes. The bug files prove for two of the guesses that no rule on system calls can work: [a database and a logger make the
same calls](bugs/wipe-that-spares-what-unlink-or-lseek-finds-passes.md), and so do [a job and a script that starts a server](bugs/job-that-leaves-a-helper-is-no-job.md).

So each now gives the cautious verdict, and its message names what to add. 0ff946fc has the guesses: `machine/jobs.rs`, `vfs/shared/wiping.rs`,
`vfs/shared/reading.rs` and `subpath` in `fs/volumes.rs`.

## Jobs

A run needs a verdict service, a test command, an assertion, or a `duration` that it lasts for. `--verdict SERVICE` saves writing an episode file.

The cost is real. Over 30 of our own tests were projects of jobs alone, and each needed the flag. A job that fails and succeeds when its `restart`
tries it again cannot be the verdict service, since that one's first failure ends the run. A later service has to wait for it.

## Shared volumes

Every change and request counts, unless the mount is `spared`.

- **The key covers power losses too.** We first meant it for `wipe` and `disk` alone. But a service that writes a shared log has unflushed changes at nearly any
  time, so `restart` would still have needed `optional = true`, which also waives a restart that did nothing. `corrupt` names its own path, and gains nothing by it.
- **A file is spared by where it lies, and not by the mount that a call came through.** Most changes are seen at an inode, which knows no mount. All the paths of one
  folder of the user's machine are one volume, so a volume cannot be the unit either: `./conf` and `./data` under a mounted `.` are the usual case. The innermost
  mount that shows a file decides. A file with no name is spared only if all the volume's mounts are.
- **The test has two judges.** For `wipe`, another service compares times of change before and after each of 30 kinds of call and eight drawn sequences. For `disk`, the same
  calls run on the service's own disk, and each that meets the fault there must be owed on the shared volume. 0ff946fc fails both. Its `wipe` overlooked `chmod`,
  `chown`, `utimensat`, `setxattr`, and a growth by `ftruncate` or `fallocate`, even of a service that had no other state. No tester had found those.

## Links

A link on the user's machine is followed once. The start of a service after one has changed ends the run as `incomplete` at once. A debt at the verdict would not do:
the old target may be the broken one, and the run would then fail falsely first.

- **The kernel that changes the link tells of it.** We first meant the starting service to look. But an absolute link may lie in a volume that only the job mounts.
- **A link that is put back has still changed.** The state then only grows, so parts need not agree on an order, and a power loss cannot undo half of it. A job
  that makes the same link anew pays for that with an `incomplete`.
- **A wrong first version** took any new name on the way for a change, so the filling of a shared volume set it off. Our new test had no case that left the link alone in a
  shared volume, and passed. An older test caught it.
- **Stored episodes** have only the path as it was written. So all the links of its volume are watched.

## Mount points

The mounts are still made at the boot, since [putting them off](bugs/waiting-services-mount-point-shows-in-a-shared-volume.md) hid test templates and let `exec` write beneath them.
Only their places in a shared volume wait.

To add such a place to the member's copy of the folder would make the copies differ, and another member's `mkdir` of that name could then not be mirrored. So the places
are in a table beside the folders. A walk and a listing look there, and no change does. Each is covered by an empty read-only mount, so that nothing can be written that the start would lose.
At the start the volume is mounted anew, with real places.

## Stored episodes

At first (cb97e6c0) format 4 kept its passes by waivers: it owed no `wipe` for a shared volume, no `disk` for a read-only one, and no check once services without ports had exited with 0.
These were wider than the guesses, so [an `incomplete` could become a pass](bugs/stored-episode-passes-where-it-was-incomplete.md). To be exact would mean keeping the guesses.
So stored episodes get the new rules, and a pass can become an `incomplete`.

## What a tester found

The tester was a model that wrote none of this. Four faults are mended: the waivers above, [mounts that a copy missed](bugs/copy-misses-a-waiting-services-mounts.md), [advice that sweeps and searches lost](bugs/sweep-does-not-name-spared.md), and
[guests that were root](bugs/guests-of-a-containers-root-were-root.md). The manual now says how to judge a job that needs its `restart`, and that a run waits for no job that is not named.

These held:

- Redis on a named volume, with a shared folder of logs, a read-only configuration, a migration and one-shot tests, under `run`, two sweeps and three searches.
- One volume with spared and other mounts: a hard link across them, a rename into the other, an unlinked file, a bind mount, and one folder mounted twice. An overlay with its upper folder there was refused.
- A link that is turned just before its job exits, on one host and two; one that is replaced by a rename or by an equal link; a start by `restart`; and a target that is swapped or becomes a link, which the start follows.
- A fork and a snapshot of a service that waits with mounts inside a shared volume.

A privileged service that unmounts its own mount beneath a spared one makes that folder spared too. That follows the rule of the innermost mount, and we left it, [at first](bugs/unmounted-volume-becomes-spared.md).
`O_TMPFILE` across such mounts was not tried. The changes for pinned images and for archives of two platforms were read, and their tests run, but no more.

### The examples of 0ff946fc

The tester ran them unchanged with a debug build of 56fec295, as `run --repeat 20 --seed 1`. None needed an upgrade step.

| example | episodes |
|---|---|
| `compose`, `etcd`, `leases`, `slurm` | 20 of 20 passed, each |
| `galera`, `nats`, `nomad`, `patroni`, `sentinel`, `supervisor`, `zookeeper` | 40 of 40 passed, each |
| `etcd/branches` | 60 of 60 passed |
| `leases/unfenced`, which is to fail | 205 of 480 failed; 198 with 0ff946fc |
| `rabbitmq`, with two seeds | 4 of 4 passed |

A first run of `compose` was stopped after 100 s, with 12 passes and the rest cancelled. `profile` was stopped after a minute with no verdict. `retries` and the hunts were not run.
