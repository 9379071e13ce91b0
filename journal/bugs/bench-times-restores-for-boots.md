# `bench` timed a restore where the other build booted

- **Found by:** A tester, which was a model.
- **How it showed:** An episode whose boot takes 1 s ran at 8,655 an hour, against 2,720 for 4f9a60a0. The true figure is 2,515.
- **Cause:** Each round is a `lockstep run`, and all but the first started from the trunk that the first had left on the shelf. The median hid the one that booted.
- **Mended:** Each round stores its trunks in a new folder, which `LOCKSTEP_TRUNK_SHELF` names. So it also pays for the save, as a first `run` does.
- **Not chosen:** `--fresh` would hide that cost. A new `XDG_CACHE_HOME` would make each round pack its uploads again, which it never did.
- **Left:** With `LOCKSTEP_SERVER`, rounds share that farm's trunks, as they did before.
- **Test:** `stored_trunks::every_round_of_bench_boots`.
