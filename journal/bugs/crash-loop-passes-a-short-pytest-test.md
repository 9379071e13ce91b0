# A crash loop passed a short pytest test

**Found by** a model that tested verdicts. A Compose service exited at every start, and a test that advanced by 30 s passed.

**Cause.** A run waits for each service to recover, and a test did not.

**Fix.** A running cluster's record names a service that has yet to recover with no fault in force. The plugin runs the cluster on for up to five minutes, and fails the test if one is left.

**Test.** `test_a_cluster_runs_on_until_its_last_moments_have_shown`.

**Cost.** A teardown may find the clock a minute or more on, and a failure in that time counts. A test that leaves a fault in force still excuses a loop, since the plugin undoes none.
