# Small files made `check` run out of memory or time

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** A long variable that was used very often, a table's link fault in 10,000 branches, and Compose files that each included the next six times. Nested anchors of 9 kB took 2 GB too.
- **Cause:** Each value, branch and file had a limit, and their sum had none. An anchor's own copy was not counted.
- **Mended:** One count of 256 MiB runs through the expansion of an episode's members, and one through a Compose project's files, variables and `extends`. All branches together have 2,000,000 faults.
- **Test:** `small_files`, under a cap of 1 GiB. It also tries each limit of the episode file just past its value.
