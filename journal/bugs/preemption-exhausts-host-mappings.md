# Preemption used up the host's mappings

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** A program with some 50 mappings was `cluster-failed` on every attempt.
- **Cause:** Guards cut an untouched mapping into pieces. Linux gives each its own `anon_vma` at its first store, and never joins them again.
- **Fix:** A private mapping of 1 MiB or more is touched once as it becomes writable, and the page is given back. A copy never joins the pieces that it was born with, so many guards are lifted before a fork.
- **Test:** `memory::preemption_leaves_no_pieces_in_the_hosts_mappings`.
- **Cost:** One fault and one host call for each such mapping.
