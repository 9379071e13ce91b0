# A run that went past its verdict failed a sound system

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** One service exited once at its start, so the run went on for its recovery. It then failed for what the tests' end did to others: a worker lost its peer, a policy ran the tests again, or a node that was killed for good booted and refused to join. 9b1f49ad passes all three.
- **Cause:** Any failure counted for as long as the run lasted.
- **Fix:** After the verdict only the exits of services that have had an error count, no other service begins to be failing, and no policy starts a verdict member. A spare that is booted only then owes no start.
- **Test:** `a_run_that_goes_on_for_a_recovery_judges_no_other_exit`, and `a_start_is_owed_as_of_the_verdict_though_the_run_goes_on`.
- **Cost:** None.
- **Not covered:** A broken assertion in that time still counts. So does a loop of the recovering service itself, even if it needs the tests as its peer.
