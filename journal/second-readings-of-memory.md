# Second readings of the tests of memory

The reader was a model that wrote none of these commits. It read each change and ran the changed tests.

| commit | test | ruling |
|---|---|---|
| 56fec295 | `the_delay_grows_with_the_square…` | As strict. It moved to `delay.rs`, and gives a batch by its two ends where it gave the middle. The three excesses and the three delays are the same. It should have had a commit of its own. |
| d8c44bb7, 3702afba | `calibration.c`, in place of an open script | Stricter. It keeps the script's loop, and gains a second kind. |
| 56fec295 | ten open scripts, deleted | As strict. The drawn programs and the new tests of `memory_kills`, `memory` and `mapped_disk` took their place, and the scripts pass. |
| f4ba2c76 | `cgroup_victims.c` | Stricter. It only gains a program. |
