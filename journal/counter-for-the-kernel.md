# The kernel reads the host's counter where no program can

This takes the way back that [checking every step](every-step-is-timed.md) left open. [Seals and jumps](seals.md) go on from here.

**Problem.** Each call and clock reading asked the host for its time, by a system call of 0.3 µs. etcd ran at 0.77 of 4f9a60a0's speed, and Sentinel at 0.73.
`rdtsc` would do, but it traps for a whole process or not at all, and a program that ran one untrapped would read the host's clock.

## The design

1. The search of a file for [telltales](telltales.md) also finds the bytes of `rdtsc` and `rdtscp`. Where their whole function decodes, and its own jumps land on instructions, they are a *reader* or part of another instruction.
   Any others leave their page in doubt, and so does all that lies outside the sections of code.
2. About 500 calls after a process has mapped code, the readers in it get marks, behind wires. Programs can see marks, so this follows from the calls alone, as in a replay.
3. To lift the trap, the kernel walks the process's code. It reads each reader back from memory, and takes the right to run from every page that is in doubt or has one unmarked. Code that is writable, shared, changed, or generated and open, forbids it.
4. **Any host call that gives a page the right to run puts the trap back.** That is in `platform`, under every caller, so wires, places, folds and whatever comes later need not know.
   Two things change code behind the search's back, and bar the process for good: writing to the file, and making code of a mapping that was writable before.
5. A page in doubt that is run is opened, which puts the trap back, and the next try waits twice as long.

Steps 3 to 5 are sound without step 2, and no program can tell them, so they are not logged. Step 2 is needed since Go's `cputicks` and glibc's adaptive mutex share their pages with busy code.

The counter is compared with the host's clock every 8 million cycles, and is used only while two rates in a row agree to a thousandth. So nothing is assumed of the host's counter, and a restored kernel finds its new host's.

| option | why not |
|---|---|
| Close pages, and mark nothing. | Go and Redis would run a closed page at once. [That was measured before](reading-the-clock.md). |
| Mark as a file is mapped, as for telltales. | The loader has readers on several pages, so each `exec` would pay for copies and wires. Not built. |
| Close all code, and search each page as it first runs. | It needs no trust in the file, but a fault and a host mapping for each of thousands of pages, in every process. Not built. |
| The same for generated code. | It has no table of functions, so chance bytes cannot be explained, and a JIT writes to pages that run. **So a JVM and Erlang still make the host call.** |

## What it gained

By `benches/interleave.py` on an EPYC VM at a load of 60, over 4f9a60a0. *pgbench* is the first load of `benches/databases.py`.

| | etcd, 1 race | Sentinel, 3 | pgbench, 2 |
|---|---|---|---|
| 83765b94 | 0.77 | 0.73 | 0.95 |
| d4cd8fd7, though [its profile was void](cost-of-a-turn.md#the-profile-was-void) | 1.09 | 1.01 | 1.07 |

That is above the ceiling of 0.94 and 0.99 that was measured earlier, since laps and hand-offs now read the counter too. The agent's thread traps as most of its members do,
since a switch between the two kinds writes a control register.

**The first mark was an invalid opcode,** as for telltales. A profile of kubeadm then had 0.7% in the host's handler for those. In a plain C program one took 7.4 µs, and a privileged instruction 2.2 to 2.5.
So a mark is now `wrmsr` or `lmsw`, which also have the readers' lengths. `swapgs` was used at first, but Intel's FRED makes it invalid. None of this has been run on an Intel CPU.

## What is left

- A reader that lies within another instruction, and is reached by an indirect jump or from another function, shows the host's counter. No compiler makes that. `counter.c` uses one to tell that the trap is gone.
- Each `rdtsc` of a program still takes a signal. Go's `rdtscp` has no room for a jump.

`counter.c` gains a reader in thirteen ways. With three of the rules taken out of the kernel, the case for each failed. A fourth rule, for dropped pages, proved needless and went: those are mapped anew.
