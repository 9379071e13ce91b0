# With free computing, a wait that counts its rounds gives another digest each time

- **Found by:** The model that mended [the kubeadm boots](free-kubeadm-boots-differ.md), of which this is the remainder.
- **How it showed:** A thread that counts until another sets a flag prints another count in each run. So does Python's `while not event.is_set()`.
- **Cause:** The loop's state never repeats, so no state names a point at which every host could stop it, and hosts have no counter of instructions.
- **Attempts:** [Endless loops with free computing](../free-loops.md) has six designs that lost. Each stop now costs a fixed 4 ms, so only a program that looks at its count can differ, and the member gets a notice.
- **Test:** `reproducers/open/free-wait-that-counts-its-rounds-differs.sh`, which is expected to fail.
