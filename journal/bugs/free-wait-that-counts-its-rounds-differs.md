# With free computing, a wait that counts its rounds gives another digest each time

- **Found by:** The model that mended [the kubeadm boots](free-kubeadm-boots-differ.md), of which this is the remainder.
- **How it showed:** A thread that counts until another sets a flag prints another count in each run. So does Python's `while not event.is_set()`.
- **Cause:** The loop's state never repeats, so no state names a point at which every host could stop it, and hosts have no counter of instructions.
- **Attempts:** [Endless loops with free computing](../free-loops.md) has six designs that lost. Each stop now costs a fixed 4 ms, so only a program that looks at its count can differ, and the member gets a notice.
- **Test:** `reproducers/open/free-wait-that-counts-its-rounds-differs.sh`, which is expected to fail.

## Winding the count back

A loop that only counts has passed through every count between its first look and its stop, 5 s later. So another model set the count back to the first multiple of 2^29 after that look, on which hosts agree. It was built, and not kept.

| the loop, in two pairs of runs | counts |
|---|---|
| the script's, which counts in a register | 536,870,913 each time |
| the same with a wait of 20 ms | 3,221,225,473 each time, but after six stops of 5 s, where it now has one |
| counts in memory, which the trial left alone | 4.04 to 4.24 billion |
| has a `PAUSE`, and so never comes to the multiple | 150 to 163 million |

It passes the script and few real waits. A smaller multiple could fall before a fast host's first look. And two rounds cannot prove that a loop does nothing else once in a million, so winding it back could give a state that no machine has.
