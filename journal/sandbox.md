# How guests are started and confined

## The problem

Three needs pull against each other. A cluster of 8 must boot in 30 ms on one core. A fork's copy is made by `clone`, so
it can never leave its source's namespaces, yet it must be killed, measured and blamed apart from its source. And all of
it must work both as an ordinary user and as root.

## Which namespaces are shared

We expected network and mount namespaces to be slow to make and to tear down, and built a warden process that makes them
once. Then we tried giving each family its own (f83e47d, removed in e884656). These are medians of 300 rounds from
`cargo bench -p lockstep-sandbox`, in two alternating runs pinned to one core of a shared 32-vCPU Intel Xeon VM:

| | shared | each family's own |
|---|---|---|
| making a family | 0.47, 0.49 ms | 0.65, 0.64 ms |
| starting 8 members | 5.1, 5.1 ms | 5.6, 5.6 ms |
| a round of making, forking and ending them | 6.9, 6.9 ms | 7.5, 7.5 ms |

The guess was mostly wrong: sharing saves 0.6 ms, not several. The benchmark does not count teardown that the host does
on other cores. Sharing stayed, since it costs no isolation: no guest can make a socket or a mount.

The profile showed what we had not guessed. Installing the seccomp filter was 34% of the benchmark's samples, more than
`clone` (13%) and `execveat` (12%) together, and compiling the filter was only 6%.

User and PID namespaces are each family's own. The host counts processes per user namespace, so one fork bomb cannot use
up another family's limit, and ending an init ends the whole family with no list to get wrong.

## Telling a copy from its source

Cgroups would do it, but an ordinary user often has none to hand out. Process groups need no rights. Guests clone with
`CLONE_PARENT`, so the init is the parent of every one, and a parent may move a child that has not called `exec`. Each
process of a copy writes a byte on the copy's socket, the host tells the init who wrote it, and the init moves it.
A guest cannot call `setpgid`, so a process that stays silent remains in its source's group and dies with that.

## Keeping paths inside a folder

A folder descriptor alone does not hold: `..` walks out of it. `openat2` with `RESOLVE_BENEATH` does, but its flags are
in memory, where seccomp cannot check them. A detached mount has no parent to walk to, so each tree is one, and the
process's root is an empty one for absolute paths to land in. Detached mounts are plain descriptors, so members with
different images share one mount namespace.

## Root is the harder case

The host never applies the process limit to root, and root owns the host's secrets even with no capabilities. So a root
agent's guests run as user 65534. That made a `files` entry with mode 0600 unreadable. Changing owners would touch the
user's own folder, so those trees are mounted with an id mapping that shows root's files as the guest's own. The host's
system folders get no such mapping.

## The one `exec`

The filter must be in place before the kernel's image runs, so it has to allow `execveat`. It allows it only on
descriptor 256, which closes on exec, and the descriptor limit is then 256: that number can never be opened again.

## The filter is on the clock's path

Every clock reading in a guest is a host `clock_gettime`, and since the filter tests its argument, the host cannot skip
the filter for it. seccompiler tries calls in the order of their numbers, so about thirty others came first. Four
alternating runs of a loop of readings in a guest, in a development build under heavy load, best batch of each:

| filter | ns for a reading |
|---|---|
| one program | 277 to 309 |
| `futex` and `clock_gettime` in a program of their own, in front | 244 to 274 |
| `clock_gettime` allowed with any clock | 226 to 248 |

The second stayed. The third would let a guest name other processes, through their CPU-time clocks.

## When memory is measured

An exact figure takes time for each page of each process, even if they share it. So the agent adds a page for each fault to the last one, and the whole size of
each new process. It takes a new figure when that sum passes a limit, or when the member has run twenty times as long as the last one took.
