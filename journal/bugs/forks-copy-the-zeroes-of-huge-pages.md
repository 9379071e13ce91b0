# Each fork copied the zeroes of the kernel's huge pages

- **Found by:** The tester of the kernel's speed changes, a model.
- **How it showed:** A hundred small members had each computed for 80 ms. Each paused fork of them took 210 MiB of memory files, where it had taken 25. That comes to 4 GiB a fork for 2,000 members.
- **Cause:** A [huge page](../first-touches.md) fills the holes of its part of the memory file, and a fork copied every page that was no hole.
- **The commit:** 86de7e6a, which was never released.
- **Fix:** A fork leaves out the pages of zeroes in those blocks. Elsewhere in the file they are still copied, since a program's shared memory lies there.
- **Test:** `memory::tests::a_copy_leaves_out_only_the_zeroes_of_the_kernels_huge_pages`.
- **Cost:** A fork reads each full block of the kernel's first 32 MiB once more. Those forks now take 33 MiB each, and as much CPU time as before, within the noise.
- **What is left:** The check for room before a fork still goes by the source's size, so it asks for up to 2 MiB too much for each busy member.
