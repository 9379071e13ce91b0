# Many small files gave a false kill for memory

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** A process was killed "while using 0 MiB", in place of `ENOSPC`.
- **Cause:** Each inode takes about 1.3 kB of the kernel's heap, for which 256 MiB were allowed in all. Past the sum of the caps, a process was killed.
- **Fix:** That sum never kills a process, and allows 2 KiB for each inode that the caps allow.
- **Test:** `memory::small_files_fill_the_disk_and_not_the_memory`.
- **Cost:** A member may take more of its host before it is given up.
