# A batch that did not fit beside a paused cluster stopped all later ones

**Found by** the tester of the record, and those of the limits and the operator's tools, all models.

**How it showed.** Nothing started on an idle host, and no batch said why.

**Cause.** All room was kept for the first batch that found none, as if some cluster would end.

**Fix.** Placement also counts what will be left when the queue's clusters have ended. Room is kept only if the cluster would fit then, and only on hosts that it could use. Otherwise the batch says what it lacks.

**Test.** In `farm/placing/tests.rs`: `a_batch_that_cannot_fit_beside_a_callers_cluster_says_so_and_lets_others_pass`. In `farm/placing/room/tests.rs`: `room_comes_only_from_the_queues_own_clusters` and `room_is_kept_only_on_hosts_that_could_serve`.

**Cost.** A round of placing does a little more. Not measured.
