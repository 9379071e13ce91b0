# Tiny files on one host

**The problem.** A temporary farm on 32 cores ran 485 episodes of `echo` a second, 1.5 times 4f9a60a0, where twice is wanted.

**The roofline.** Such an episode took 12.7 ms of CPU time on a crowded machine, so 32 cores could run 2,500 a second. Three single threads had these parts of it:

| thread | ms | which allows, a second | for |
|---|---|---|---|
| the sandbox's warden | 1.25 | 800 | listing `/etc` twice, and a fork. The agent held one lock over four round trips to it. |
| the command's | 0.68 | 1,500 | making a folder and two files, on a RAM disk |
| the agent's | 0.63 | 1,600 | |

## What was changed

- Each cluster's thread now checks for itself whether the host's base is current, and nobody holds the lock while the warden forks (795bd623). What the base was made of is read from the base itself. A listing of the host from just before would go wrong if a file were moved away and back.
- The command makes its files on other threads (f83b402d).
- A warp log with no warp is not flushed (a24f133a). That was two `fdatasync` calls. An episode that warps still pays them.

`benches/tiny_files.py --files 5000` on 32 cores of an EPYC, in turn with 4f9a60a0. The last two changes were not measured apart.

| files a second | each run | 4f9a60a0, just before each | times |
|---|---|---|---|
| the warden, and [the leader's one task](a-leaders-cost-for-each-verdict.md) | 629, 409 | 308, 281 | 2.0, 1.5 |
| all three | 947, 751, 535 | 314, 271, 239 | 3.0, 2.8, 2.2 |

One file took 52, 54 and 56 ms, beside 52, 59 and 58. These builds had glibc's allocator.

## What is left

- **Each run is slower than the last, in both builds.** A profile has ext4's `recently_deleted`, which makes a disk with no journal pass over inodes that were freed lately. An episode makes and deletes eleven. That is a guess at the cause.
- **100,000 have no checked figure.** The script was cut off after 190 s. By the CPU time that it had collected, the command had ended by then, which would be over 530 a second.
- Half of the cores are still idle, and no thread is more than half busy. A place is empty from a guest's end until the leader's next start arrives.
