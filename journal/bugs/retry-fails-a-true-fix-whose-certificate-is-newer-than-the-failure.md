# A retry failed a true fix whose certificate was newer than the failure

**Found by** a tester, a model.

**How it showed.** The new build's certificate was "not yet valid".

**Cause.** Both sides ran at the failure's date.

**Fix.** Both run at the new episode's date. See [keeping what the user wrote](../written-faults-stay.md).

**Test.** `both_sides_of_a_retry_have_the_new_date`.
