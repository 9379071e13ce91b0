# A search took all failing Go tests for one failure

**Found by** a model that ran a Go test binary as a driver. Two unrelated tests were one finding, the second's runs were deleted, and `retry` said of one that it
still failed when only the other did.

**Cause.** A failure was named by the member's last line, and every runner ends with its totals.

**Fix.** [Each failed test is a failure of its own](../naming-failures.md).

**Tests.** `each_test_that_a_runner_names_is_a_failure_of_its_own`, and those of `last_words` and `failure`.
