# A short job after a sleep reads short (open)

- **Found by:** A model that ran `benches/jobs.py` on a quiet machine. The lone job of 100 µs was already in the manual, but not among the known issues.
- **How it showed:** At f5121df, [over three runs](../short-work.md#accuracy), a lone job of 100 µs read 0.57 to 0.62 of Linux's time in Java, and 0.50 to 0.53 in Python.
  Python's lone job of 1 ms read 0.63 to 0.78, and its jobs of 100 and 300 µs that recur after a sleep of 1 ms read 0.55 to 0.79. C and Go stayed within a quarter.
- **Cause:** Work is charged by the host's CPU time, and a warp leaves out the real sleep after which this VM's core is slower. Most of the gap closes if the guest really sleeps.
  [Cold caches](../splits-and-spins.md#three-smaller-things) are the presumed reason, and were not measured.
- **Fix:** None was tried. What a sleep costs depends on the host and on the program, so a fixed addition that suited Python would make C read long.
- **Test:** The reproducer stays open. It wants idle cores.

These are Python's ratios in three more runs, by `jobs.py Python --longest 0.001`, on a 32-vCPU EPYC VM that ran nothing else. The last column's episodes had `warp = "off"` added.

| job | 82a61bc | f5121df | f5121df with no warps |
|---|---|---|---|
| recurring, 100 µs | 1.01, 0.71, 0.52 | 0.72, 1.03, 0.53 | 1.01, 1.04, 1.01 |
| recurring, 300 µs | 0.72, 0.71, 0.92 | 0.72, 0.71, 0.53 | 0.94, 1.02, 0.96 |
| recurring, 1 ms | 1.01, 0.96, 0.91 | 0.99, 1.04, 0.90 | 0.95, 1.02, 1.00 |
| lone, 100 µs | 0.84, 0.81, 0.44 | 0.43, 0.79, 0.39 | 0.74, 0.83, 0.97 |
| lone, 1 ms | 0.67, 0.74, 0.92 | 0.65, 0.62, 0.86 | 0.95, 0.95, 0.84 |
| the reproducer | 0.55, 0.53, 0.63 | 0.53, 0.70, 0.42 | 0.86, 0.93, 0.95 |

So the bug is older than the fixes after 82a61bc. The runs differ too much to say whether those changed its size.
