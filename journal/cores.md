# Which core a cluster runs on

[slow-pauses.md](slow-pauses.md) changes how a spread cluster's part keeps its core.

**Problem.** An etcd episode hands the turn between the agent and a guest about a million times. Waking a process on an idle core of
a VM costs many times more than switching to it on the same core, and the host's scheduler prefers the idle core. So a cluster should
keep to one core. But several agents can share a machine, and none of them sees the others' clusters, or anyone else's load.

We built four designs (974ad34, removed in 14438f7):

- **Unpinned.** The host places everything.
- **Pinned where it starts.** The cluster keeps the core that the host chose for its new thread.
- **Seats.** It claims the first free seat, by binding an abstract socket name such as `lockstep/core/5/0`. Every core's first seat
  goes before any second one. The host frees a name however its owner ends, so there is no file to clean and no daemon to ask.
- **Seats and moves.** If its hand-offs waited for more than a tenth of the last 100 ms, it takes an emptier seat, or a core that
  `/proc/stat` shows to be idler.

Seconds for 60 s of a loaded seven-member etcd, on 8 cores of a 32-vCPU Xeon VM. Other work kept the machine's load at 30 to 50, so
the runs were alternated and every one is given.

| | one episode | 16 episodes, 8 at a time | one, with a spinning process put on its core |
|---|---|---|---|
| unpinned | 15.1, 11.7, 9.2 | 14.8, 12.7, 16.8 | |
| pinned where it starts | | 20.6, 11.3, 15.1 | |
| seats | | 16.0, 7.5, 7.5 | 5.5, 5.4 |
| seats and moves | 3.7, 3.7, 3.9 | 10.7, 7.8, 7.6 | 3.8, 3.8 |

**Choice.** Seats and moves. A paused cluster gives its seat up. Claims only guide placement, so a stranger who takes the names can
slow a cluster and no more.

**Wrong guess.** We thought that the host's choice for a new thread would be nearly good enough. It was no better than not pinning.
We did not trace why. Our reading is that clusters that start together all find the same cores idle, and pinning makes that last.
