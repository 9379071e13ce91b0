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

**That was not enough, and is replaced.** With few distinct values, as in Jepsen's register tests, every timed-out write has been read by
someone, so none could be dropped. Dropping is also unsound once refused compare-and-sets are checked, since an unread write can explain a
refusal. Now the search sees only the *call* of such an operation. The model's state is the set of explanations so far, each a value and the
timed-out changes that it has used up, and a change is used only at the moment when an answer needs it.

That exact form still ran out of budget on 1,000 valid operations over five values with a timeout in thirty: the explanations multiply.
Two cheaper searches now go first. One keeps the four most frugal explanations, so a success is real. The other lets a change be used again
and again, so a failure is real. A property test holds the whole against trying every order, on 3,000 small histories.

Whole episodes with 1,000 reads and writes, 596ea74's release build against a debug build of this:

| values | timed out | history | 596ea74 | now |
|---|---|---|---|---|
| 5 | 9 | broken | fail, 14 ms | fail, 74 ms |
| 5 | 50 | valid | pass, 12 ms | pass, 16 ms |
| 5 | 50 | broken | **incomplete**, 465 ms | fail, 2.4 s |
| all distinct | 200 | broken | fail, 13 ms | fail, 125 ms |

A failure costs more, since the first impossible operation is now found by bisecting the history's returns. The old rule, the first
operation that fitted nowhere, named none when each of two reads fitted alone. A sweep through the returns that keeps all states, with no
library, was argued and not built: it must explore every order of a burst of writes, where a depth-first search is often lucky.

**A wrong guess.** The etcd driver first gave the checker each member's local contents. Those reads are not linearizable, and a write
that had timed out could have shown on one member and not yet on the next. It now gives it reads that go through the leader.
