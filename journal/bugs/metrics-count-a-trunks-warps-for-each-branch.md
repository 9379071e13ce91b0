# The metrics counted a trunk's warps for each branch

- **Found by:** A tester of the operator's tools, which was a model.
- **How it showed:** About 110 warps in a trunk and ten branches showed as 1,010, and the ten had one wait in the queue.
- **Cause:** Each branch's whole record was added, which includes its trunk's. Only a boot recorded a wait.
- **Mended:** A record says which part of its figures is counted elsewhere: for a copy, all that it inherits. A trunk leaves no record, so its next branch takes over what it has run. A fork records a wait too.
- **Left:** If that branch's attempt is lost, the trunk is not counted.
- **Test:** `farm_trunks::metrics_count_a_trunks_warps_once_and_each_branchs_wait`.
