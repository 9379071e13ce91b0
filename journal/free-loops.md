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

## What is left

A wait that counts its rounds shows the count, and no host can know another's. It still runs for 5 s first. Its charges used to be the host's measurements, which put the host on
the clock even if nobody read the count. Now each stop costs 4 ms, so only a program that looks at the count, or at where it was stopped, can differ. The member gets a notice either way.

## Cost

A stop around a `select` takes some 10,000 single steps, for up to 4 ms of cluster time. A goroutine that spins so for ever therefore runs far slower than real time with free computing, where it used to
run at about real time after its first 5 s. A kubeadm boot saves those 5 s for each start of an API server. Charged computing is not touched.
