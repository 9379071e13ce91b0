# A guest that took over its kernel could change its forks

- **Found by:** A model, by reading.
- **How it showed:** The sandbox's probe mapped its store, and still wrote there after the seal. A kept trunk shares that layer with later episodes. A source could also keep its
  copy's memory file, warp page or socket, and a copy its source's, so one episode's copy could reach another's.
- **Cause:** `F_SEAL_FUTURE_WRITE` spares older mappings, and nothing checked that a guest closed what it was handed.
- **Fix:** A copy now maps its own files during the fork, and not at its first turn. So a frozen layer can take `F_SEAL_WRITE`, which the host refuses while any mapping could write.
  An offered layer that goes unused is sealed too. The init then audits the source and the copy: an empty control socket, and no descriptor or mapping of the other's four files in any process.
  A guest gets a file only by birth or from that socket, so one clean moment holds for good. An audited member takes in no more processes.
- **Why the lists can be trusted:** The init reaps nothing while it audits, lists the group twice, and compares each process's count of context switches before and after.
  Before the second count it pins the process to its own CPU for a moment, which stops one that is running.
- **Test:** In `confinement.rs`, `a_store_is_not_frozen_while_a_mapping_could_write_it`, `a_copy_that_keeps_a_file_of_its_sources_is_found_out` and
  `a_source_that_keeps_the_files_of_its_copy_is_found_out`. The first replaces the test that was expected to fail, whose seal is now refused. None races the audit.
- **Cost:** A fork takes three more round trips for each member. At a load of 60 on 32 cores, `lockstep fork` of the etcd example took a median of 178 and 179 ms,
  against 65 and 107 ms before. The newer was a development build and the older a release build, so that is an upper bound. An episode with no fork pays nothing.
- **Considered:** `SIGSTOP` in place of the counts, but a guest can set a timer that sends itself `SIGCONT`. Handing files over by seccomp's `ADDFD`, but a copy inherits its source's mappings anyway.
- **What remains:** The copies of a guest that was taken over are taken over too. That is the prefix, which episodes that share a trunk have in common.
