# The link count of `/proc/PID/task` did not count threads

- **Found by:** A tester of Linux programs, which was a model.
- **How it showed:** Every child of Chromium's zygote died of `SIGTRAP`. It checks that `/proc/self/task` has at least three links.
- **Cause:** Every generated folder had one link, and the size of a page.
- **Fix:** A generator may give both, at each `stat`. `task` has two links and one for each thread. The size of `fd` is the number of descriptors, as since Linux 6.2, where it read as 4,096 of them.
  Control groups, `fd` and folders with fixed entries have true counts of links too.
- **Test:** `proc_folder_counts.c` and `cgroup_tree.c`. **Cost:** none known.
- **Still unlike Linux:** Folders whose entries would have to be made to be counted, `/proc` and `/proc/PID` among them, have one link, which means unknown.
