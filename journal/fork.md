# Forking a cluster

**Problem.** A fork must copy every part at one reading, all or none, in under 10 ms for a seven-member etcd. A member is one memory
file and a few host processes, so the copy itself is a file copy and a `fork()` of each. The work was in agreeing on what to copy, and in speed.

## Agreeing

The first plan had part 0 lead the others through pause, fault and fork with messages of its own. The barrier already had what was
needed: a stop, which every host sees at the same reading and in the same order. So each of these is now an order carried by a stop, and
every part keeps its own copy of one small state machine (`course.rs`). A fork is a *pin*: until it is released, other orders wait.

Three faults came from forgetting that parts see a stop at the same *cluster* time, but not at the same real time.

- A fork was first named by its reading. A paused cluster can take a fault without its reading changing, so a part that heard its
  peers late could have copied itself from before a fault that the others had applied. Pins are numbered now, and a part waits for the number.
- For the same reason a command could be refused in a member that its caller had just restarted. A part now puts a stop of its own before it opens a channel.
- A status could be read before the part had reached the stop, and the controller took the difference for a stalled host.

The first two were found by reading the code, and the last by the outside check. Their tests slow the links between agents.

A fourth was that a branch which fails at the fork itself could end before it was committed, and so fail its siblings' fork. A copy cannot end until it is committed.

## Speed

Milliseconds from request to running copy, with `benches/fork.py` on an idle 32-vCPU EPYC VM. Each figure is the median of 20 forks.

| | one host | four agents | 100 copies |
|---|---|---|---|
| one member after another, on the cluster's core (efa3215) | 32.1, 31.0, 22.5 | 13.8, 13.2, 13.9 | 2,814, 2,446, 2,401 |
| a thread for each member, on any core (9df4e3c) | 13.0, 10.6, 13.0; later 12.6, 12.1, 12.1 | 12.3, 11.6, 10.9 | 694, 617, 608 |
| each member on cores of its own, and no fresh memory count (238e1a9) | 10.5, 9.5, 9.1 | 10.3, 10.6, 9.7 | 778, 705, 627 |

That four agents beat one showed the cause: the members' `fork()` calls queued for the one core that they are pinned to. We expected the host
to spread them once it was allowed to. Time stamps showed most members done in 2 ms and one or two taking up to 8, so each now gets its own share of the cores.

On the Xeon VM that we traced, the agent's 5 to 6 ms were about 1 ms for the checks and the copy's warp log, 0.5 ms for the memory files, and the rest in the host's
`fork()`. The client, HTTP and the controller added about 2 ms.

## Not done

The disk is copied, where memory is shared. 1 GB of it takes half a second and 1 GB. Sharing it would need extents that are layered over a frozen
file, and programs' shared mappings moved between layers at the first write. etcd's and Kubernetes' copies take 6 or 7 MiB in all, so we did not build that.

## Room for copies

Processes' memory is shared until one side writes to it, so a fresh copy takes a few percent of its source's memory. The time goes
to copying page tables. Files are shared too, whatever they hold: the first change to each 64 KiB
copies it. **Anonymous shared mappings and the kernel's own memory are copied in full.**

A fork is refused if its copies would not fit in a host's free memory. The estimate is what is copied in full, the agent's own account of the run, an eighth of the
processes' memory for each copy, and the rest of it once. Copies count for more as they grow. When a host has only enough left for its largest
copy to rewrite all its memory, beside a reserve of a tenth or 4 GiB, all its running copies but one stand still. That shows on no clock.
