# Endless loops with free computing

## The problem

With free computing a burst takes no time, so a loop that waits for another thread must be stopped, and every host must stop it in the same state. Hosts have no
counter of instructions, and the first tick finds each at another round. That does not matter if the state repeats. But [kube-apiserver's loop](bugs/free-kubeadm-boots-differ.md)
around a `select` advances the runtime's generator in each round. It ran for 5 s, and was then stopped wherever the host had got to.

## Options

Only the last two were built. The figures for the others are estimates.

| option | why not |
|---|---|
| Undo the burst, and count steps from its start | Nothing says beforehand which burst is endless, so every one would need guards and copies: tens of microseconds at each call. And single steps take about 10 µs, so a loop behind 1 ms of work is half a minute away. |
| Start the run again, knowing that burst | The same steps, a boot for each such loop, and no way to do it under a live caller. |
| Run on to a rare state, such as a counter that is a multiple of 2^27 | Hosts disagree whenever that state falls before one's first look: 8 ms in 4 s, so one loop in 500. And each stop takes seconds. |
| Round any counter up to a far value | A long loop that ends by its counter would jump past its end. |
| Patch each draw as the program is loaded, and count those | It changes code pages in every Go process, for a rare loop. |
| Turn the loop off in the example | The next Go program with a `select` and a `default` has it again. |
| **Hold Go's generator at a value that the seed draws** | chosen |
| **Charge any other endless loop a fixed amount** | chosen |

## Holding the generator

The runtime seeds it at random and no program can set it, so any value is one that Linux could give. That is not so for a program's own generator, even
with the same constant: a search from a fixed seed must find the same answer. So the word has to lie in the thread's `m`, and move by multiples of wyrand's increment.

Held, the loop's state repeats, and the usual search stops it. But one order of the cases can hide work that another does. So the thread is stopped,
runs freely for 10,000 draws, and is stopped again. Its registers and all that it wrote must then agree. If not, or if it traps, all of that is undone.

It rests on three facts of Go's runtime that have held since 1.18: `r14` is the goroutine, `g.m` is at 48, and the increment. If one changes, the loop falls back to the notice.

## Checks

`benches/digests.py`, on three cores of an AMD EPYC, with a debug build. At least one run of each was beside busy loops, but for `profile.toml`.

| episodes | runs of each | with one digest |
|---|---|---|
| the boot of `control-planes.toml`, under two seeds | 4 and 2 | both |
| 21 examples, with one branch of each sweep | 3 | all |
| `profile.toml` | 2 | yes |
| 51 C tests and 51 small clusters, before the fixed charge | 4 | all but `process_inspect` |

Then the whole of it ran on a release build of 0a23f520, on 20 cores. Half of the boots, and one run of each example, had a busy loop on every core.

| episodes | runs of each | with one digest |
|---|---|---|
| the boot of `control-planes.toml` | 20 | yes |
| 40 examples and their branches | 3 | 39 |

The other is the `partition` branch of `control-planes.toml`, which we cancelled after about 20 minutes, so nothing is known of it. 4f9a60a0 is slow there too: it covered 48 s of that branch in four minutes.
We guess that the cut-off API server's retries are to blame, which free computing does not slow down. Nothing ran on Intel.

## What is left

A wait that counts its rounds shows the count, and no host can know another's. It still runs for 5 s first. Its charges used to be the host's measurements, which put the host on
the clock even if nobody read the count. Now each stop costs 4 ms, so only a program that looks at the count, or at where it was stopped, can differ. The member gets a notice either way.

A loop in `sh` under `timeout` then had one digest in two runs. Python's `while not event.is_set()` still had two: no look finds its state to repeat. Longer looks were
not tried on such loops, as they would cost what they do below.

An undone try keeps any page that it touched first. So a resident size could differ by a few pages, if other draws lead a loop to new memory. That has not been seen.

## Cost

Each stop takes thousands of single steps, for at most 4 ms of cluster time. So a goroutine that spins for long is now dear. Charged computing is not touched.

| one second of such a loop, on two CPUs | real time, with a debug kernel on a crowded core |
|---|---|
| before, with a release kernel: 5 s, and then charged | 6 s |
| 4,096 steps before each look, to overwrite what came of earlier draws | 69 s of CPU |
| short looks first, whose failures do that | 39 s |
| and no vain looks at known code before those | 24 s |

The last three gave one digest. kube-apiserver's loop lasts a few milliseconds, so a boot saves nearly 5 s for each API server.
