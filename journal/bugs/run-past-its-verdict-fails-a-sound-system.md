# A run that went past its verdict failed a sound system

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** One service exited once at its start, so the run went on for its recovery. It then failed for what the tests' end did to others: a worker lost its peer, a policy ran the tests again, or a node that was killed for good booted and refused to join. 9b1f49ad passes all three.
- **Cause:** Any failure counted for as long as the run lasted.
- **Fix:** After the verdict only the exits of services that have yet to recover count, and no other service begins to be failing. A spare that is booted only then owes no start.
- **Test:** `no_exit_after_the_verdict_counts_but_the_end_of_a_duration_awaits_a_recovery`, `a_service_that_has_recovered_may_exit_after_the_verdict` and `a_start_is_owed_as_of_the_verdict_though_a_service_has_just_restarted`.
- **Cost:** None.
- **What failed, or was rejected:** A tester, a model, broke the first version twice. It let no policy start a verdict member again, which left a recovering service with no peer. And it judged each service that had ever had an error.
- **Not covered:** A broken assertion in that time still counts, also in a second run of the tests. So does a loop of the recovering service itself, even if it needs the tests as its peer.
