# A refused upgrade locked out both versions

**Found by** the tester of the operator's tools, a model.

**How it showed.** With an S3 that ignores `If-None-Match` the new controller exited, and 82a61bc then refused the store.

**Cause.** The head got format 4 before the object store was tried.

**Fix.** The probe comes first.

**Test.** `a_server_that_cannot_hold_a_log_is_found_out` and `a_controller_that_could_never_lead_leaves_the_store_in_its_format`.

**Cost.** None.
