# What memory costs a kubeadm episode

**About 2% was gained, where the suite needed 30.** Huge pages were built for the third time, and lost again.
Figures are from a crowded EPYC VM of family 26 with Linux 7.3, unless they say otherwise.

## The roofline

Percent of `cpu-clock` samples at 60a10b8a, in one run of each of two files of `benches/suite.py --seed 3 --files 24`. Five in six of a suite's episodes are branches.

| | boot, one control plane | its branch | a branch with three |
|---|---|---|---|
| programs | 51 | 52 | 54 |
| guest kernel | 15 | 18 | 22 |
| the host's switches, entry and `mmap` | 10 | 12 | 12 |
| `mprotect` | 4.5 | 1.9 | 2.2 |
| page faults: copies after a fork; files; the rest | 0.7; 1.4; 4.7 | 0.6; 0.6; 1.3 | 0.2; 0.3; 0.6 |
| listing pages | 1.1 | 0.7 | 0.3 |
| counting a branch's copies | | 0.6 | 0.7 |
| the agent's thread in the host's kernel, mostly for `/proc` | 1.1 | 1.7 | 1.7 |

So all the host's work on memory is 6 to 7% of a branch, and 14% of a boot. Only something that makes the programs' own code faster could give more, and that means fewer TLB misses.

## What was kept

Each is too small for a race. So these are samples for each 100 of the programs' own, in one boot and six branches on three cores, once on each side.
The later build has other changes too, but none to these paths.

| change | commit | before | after |
|---|---|---|---|
| The agent reads `/proc` only for a process whose CPU clock has moved, and lists processes less often while their number is what the guest says. | dae43922 | 2.3 | 0.7 |
| `getrusage` asks for the thread. For the process it takes the run queue's lock. | 214f1cf1 | 1.1 | 0.4 |
| A figure that is only shown goes by `statm`, and a limit that is far off by any bound. | 43477e57 | 2.0 | 0.7 |

The last is needed since each fault was taken for a new page. A branch's copies, and a runtime that gives pages back, kept passing that bound with no growth.
Before Linux 6.16 `statm` lags, so it never decides a kill. We had no such host. The price of the first is that a broken kernel can hide a new process for 200 ms, and not for 20.

## Huge pages

[Earlier trials](counted-places.md#huge-pages) guessed that this VM's TLB gains nothing from them. That was wrong: a chase through 8,192 pages takes 51 ns a step, and 8 in huge ones.
They had not timed branches either. So paused copies of one cluster were collapsed from outside, with that time left out, and took turns with plain copies.

| gain, in one run each, after the first 30 s | heaps | programs' code | both, and the kernel's heap |
|---|---|---|---|
| with no guards, and so no replay | 1.13 | 1.02 | 1.18 |
| with guards, and collapsed again each 30 s | 1.10 | 0.99 | 1.10 |

That looked like the largest lever there was, so it was built (84226150). A process collapses its blocks at the host's ticks, for a share of its own CPU time. A guard is lifted from a whole huge page, or else it would split it.
`PR_THP_DISABLE_EXCEPT_ADVISED`, of Linux 6.18, keeps the rule that a fault brings one private page. The zeroes that fill a block up were not yet left out of memory figures.

| what is collapsed | here: branches of 4 minutes, one run each | an idle VM of family 25: mean seconds of six branches of 7 minutes, in three runs | gain |
|---|---|---|---|
| nothing | | 56.3, 58.5, 50.0 | |
| blocks that are half full, for an eighth of the time | 0.99, 0.94 | 56.1, 57.5, 47.5 | 1.02 |
| nearly all, for an eighth here and a third there | 1.01 | 56.9, 58.3, 48.9 | 1.00 |
| the kernel's code and heap, and there programs' code | 1.00 | 56.6, 57.4, 49.6 | 1.01 |
| the last two together, here with no budget | 0.89 | 57.7, 59.0, 46.7 | 1.01 |

On the idle VM all five ran at once, on 30 cores. It lost for these reasons:

- **A collapse is dear.** In a plain program one took 1.7 ms of CPU time, where a huge page's first fault takes 0.1. It also waits for every other core. In episodes here it took 9 ms, probably since this VM gives free memory back to its host.
- **A branch must pay it again,** since its first store splits each page that it shares with its trunk.
- **The gain shrank.** Programs' own code ran about 8% faster once all was huge, and a branch's last 140 s 4 to 7%. We did not find why the first trial had shown 10 to 18.
- A branch had 520 to 780 MB to itself, and not 350.

An earlier trial on a Xeon had 8 to 16%, also without the time to collapse. `benches/huge_trial.py` of that commit would settle it there.

## What else lost, or was left

| | result |
|---|---|
| Netfilter's operands inside their rules (ddfce3fc) | 0.60 samples in 100 became 0.54, which is noise. |
| Guarding only if the last name was recent | Argued. Of an episode of 65 s, guards took 1.3 s and digests 0.6, four fifths of it in the boot. A guard costs about twice a digest for each page, so it pays while under a third of a heap is written. That leaves under 1%, and would change which bursts are split. |
| Faulting pages in together | A copy took 3.0 µs for 3.6, and a new page 1.6 for 1.9, in a plain program. |
| A tenth of containerd's `pause_threshold`, by which its collector sets its timer | 1.03 and 1.04 with three control planes. It is a later timer, so it was not kept. |
| The host's locks on memory that branches share | No samples on three cores. It was not profiled on 32. |
