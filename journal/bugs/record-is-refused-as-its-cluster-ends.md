# `GET /record` was refused as its cluster ended

**Found by** the tester of the clients, a model.

**How it showed.** One of some dozens of clusters gave 409 to a reader at its end. `logs` and `explain` ask for the record first.

**Cause.** Between a part's end and the storing of the record, the agent's refusal was passed on.

**Fix.** The controller waits for the stored record, as it does for the status, for at most 15 s, and then gives 503. Python's second try is gone.

**Test.** `lost_output::a_record_can_be_read_all_through_its_clusters_end`. **Cost:** none.
