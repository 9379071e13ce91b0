# Where a history is checked

**Problem.** A driver should get lost writes and linearizability checked by an existing checker, and its library may have no
dependencies. The check must decide the verdict, so it cannot wait until the results are collected. No package of PyPI has such a checker.

**Options.** Only the last was built.

- **Porcupine, as a Go program in the driver's member.** It would run under the member's own caps, which is the safest place for an
  exponential search. But every user would have to build it and list it in `files`, and the etcd example would need Go.
- **A `lockstep` subcommand, run in the guest.** Guests see only the host's `/usr`, so it would work after a package install and not
  after `cargo install`, nor in an image.
- **In the agent,** with `porcupine-rs`, fed through the file that assertions already use. It needs nothing in the guest, serves any
  language, and costs no cluster time. The price is a guest's input driving a search in the agent.

**The bound.** The library offers only a timeout in real time, which would give different verdicts on different hosts and break
replay. So the model counts the steps that fit, and refuses all once they run out. A step is charged for the set of operations that
the search remembers with it, which bounds memory near 256 MiB. Running out ends the episode as `incomplete`, never as a pass or a failure.

Whole episodes, in a debug build, with rounds of writes that overlap and then a read of the first of them:

| writes | at once | result | real time |
|---|---|---|---|
| 40,000 | 1 | checked | 0.56 s |
| 50,000 | 1 | too hard | 0.57 s |
| 10,000 | 5 | checked | 0.34 s |
| 2,000 | 10 | too hard | 0.33 s |
| 15 | 15 | checked | 0.25 s |
| 18 | 18 | too hard | 0.36 s |

The bound is cautious under overlap, since it also counts steps that the search then finds in its cache.

**Writes that time out** stay open for ever, and each doubles a search that is going to fail. A partition makes dozens. One whose value
nothing read may as well never have happened, so those are dropped first. With that, a stale read is named among 50 of them.

**A wrong guess.** The etcd driver first gave the checker each member's local contents. Those reads are not linearizable, and a write
that had timed out could have shown on one member and not yet on the next. It now gives it reads that go through the leader.
