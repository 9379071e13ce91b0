# A replay on a CPU with other vector registers guessed its places, and did not say so

- **Found by:** The tester of the known bugs, which was a model, as a lead from [the journal](../places.md#what-is-left).
- **How it showed:** We have one CPU model, so bytes from `rdrand` stand for what `xsave` leaves, and the recording's register sets are edited. With such bytes in the page of a loop's outer count,
  the replay stopped the loop in the wrong round, and exited with 0. And a run that followed such a recording and then went on, as a branch on a second host does,
  was called replayable, and missed its first place on the first host.
- **Cause:** That page differs at every visit, so all were equally near, and the first was taken. The second run's recording named only the first host's registers, so that host wanted exact matches.
- **Fix:** The right visit differs only where the CPU has left its bytes, so no other is nearer. If two with different memory are equally near, the search goes on for as long as any does, and then the replay
  differs (exit 3), with the CPU named. A member that takes a nearest visit has a notice. A run that goes on from another CPU's recording names register sets that no host has.
- **Test:** `other_cpus`. The Python, Node and Java programs of `racing`, with such bytes all over their stacks, replayed in 9 of 9 runs, as before.
- **Cost:** A replay whose guess would have been right by luck now differs. On a farm of mixed CPUs, branches may have the notice. One more group of pages is hashed at a visit; not measured.
- **Left:** The nearest visit is still no proof: the right one could lie further on than the search waits, which is six times the leg's length. The notice and the checks of output cover that.
- **Only argued:** Marking `xsave` and `xgetbv` as [telltales](../telltales.md) would make such replays exact for glibc, at a trap in every process. It would not for the JVM, whose `xgetbv` is generated.
  Refusing other CPUs would end replays that work, as the 79 between two families of EPYC did.
