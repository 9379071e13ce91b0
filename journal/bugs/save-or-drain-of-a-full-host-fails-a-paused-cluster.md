# `save` or `drain` of a full host failed a paused cluster

- **Found by:** A tester of the farm under faults, a model.
- **How it showed:** On a full disk, `save` failed a paused cluster. `drain`, `status` and `logs` each failed a paused fork. So did a `status` of each of ten forks with much output, on a small disk.
- **Cause:** Each first writes a part's output or recording, and any error in that ended the part. A fork then copies all that its source had printed.
- **Fix:** Output that finds no room is kept, and written later. A status and a move go on without it, and a reader or a `save` is refused, with 507. If a fork shares over 1 MiB of output, only a reader has that copied, and only beside the reserve for running clusters.
- **Test:** `neither_a_look_nor_a_move_costs_a_paused_cluster_on_a_full_disk`, and `looks_at_forks_leave_the_disk_to_running_clusters`.
- **What failed:** The first fix let each `status` copy a fork's output, so looks still filled the disk under running clusters.
- **Cost:** `logs` of such a fork is refused on a disk with less than that reserve to spare.
- **Left:** A running cluster whose output has no room still fails.
