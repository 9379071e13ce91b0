# A retry dropped later written faults, and failed a test that awaited them

**Found by** a tester, a model.

**How it showed.** A true fix got `fails_otherwise`, since its test went on to wait for a restart that never came.

**Cause.** The aimed runs had only the faults that had begun by the failure.

**Fix.** They have the later written faults too. See [keeping what the user wrote](../written-faults-stay.md).

**Test.** `a_true_fix_of_a_test_that_awaits_a_later_fault_is_fixed`.
