# A sweep passed though one kind of its aimed faults had never acted

**Found by** looking for faults that do nothing and still pass. No release had this.

**Cause.** A record listed the plain fault that did nothing, under its own member and time. Sweeps and searches know only the aimed fault, and looked for that. So a slow lookup or a full disk that found its target and met no request counted as having acted.

**Fix.** The record lists the aimed fault in place of the plain ones that carry it out.

**Test.** `a_sweep_is_no_pass_if_its_aimed_faults_of_one_kind_find_targets_but_never_a_request`.
