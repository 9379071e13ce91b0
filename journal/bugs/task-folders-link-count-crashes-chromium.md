# The link count of `/proc/PID/task` did not count threads

- **Found by:** A tester of Linux programs, which was a model.
- **How it showed:** Every child of Chromium's zygote died of `SIGTRAP`. It checks that `/proc/self/task` has at least three links.
- **Cause:** Every generated folder had one link, and the size of a page.
- **Fix:** A generator may give both, at each `stat`. `task` has two links and one for each thread. The size of `fd` is the number of descriptors, as since Linux 6.2, where it read as 4,096 of them.
- **Test:** `proc_folder_counts.c`. **Cost:** none known.
- **Still unlike Linux:** The other generated folders, `/proc` and the kernel's own `/proc/1/task` among them, have one link, which means unknown.
