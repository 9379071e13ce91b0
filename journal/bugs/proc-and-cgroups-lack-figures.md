# `/proc` and control groups lacked figures that programs read

- **Found by:** A tester, which was a model.
- **Fix:** `status` has `VmPeak`, `VmPin`, `RssAnon`, `RssFile`, `RssShmem`, `VmData`, `VmStk`, `VmExe`, `VmLib` and `HugetlbPages`, and `statm` gives three columns that were zero.
  Groups have `pids.peak`, and the rows of `memory.stat` that are zero because guests have no swap, huge pages or reclaim.
- **Test:** `memory_peaks.c` and `cgroup_tree.c`, which Linux judges, have `VmPeak`, `VmData`, `RssAnon` and `pids.peak`.
- **Cost:** Each new thread counts the threads of its groups that have the `pids` controller. Not timed.
- **Left out,** since the kernel has no true figure: `VmPTE`, and the rows for slabs, sockets, faults and dirty pages. So are the pressure files, as on a Linux booted with `psi=0`.
