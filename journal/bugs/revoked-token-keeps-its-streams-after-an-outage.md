# A revoked token kept its streams after an outage of the store

**Found by** the tester of the core under faults, a model.

**How it showed.** A controller lost the lead and took it again. `token revoke` then left that token's open shell and followed log working.

**Cause.** Each term makes its own principals, and a revocation cancels only those. Streams outlived their term.

**Fix.** A team's principal ends with its term, with 503 and not 401, so that clients ask again. That covers replies, WebSockets and lifelines, and what a farm with a full store serves.

**Test.** `streams_of_an_earlier_term_of_the_same_controller_miss_no_revocation_and_no_move`.

**Cost and limits.** An outage that ends a term cuts teams' `exec`, `forward` and downloads, as a change of leader does.

**What failed, or was rejected.** Keeping principals across terms misses a revocation under another leader. Cutting the operator's streams too would end sessions that nothing can revoke.
