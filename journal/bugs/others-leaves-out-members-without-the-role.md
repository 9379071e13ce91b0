# "others" left out the members that did not declare the role

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A Redis primary was never cut off from its sentinels, so a lost write passed.

**Cause.** The group was narrowed to the candidates as it was read.

**Fix.** A group keeps the rest of its members beside its candidates. See [faults that have an id](../fault-identity.md).

**Test.** `the_others_are_all_of_the_group_that_was_named_whether_or_not_they_can_have_the_role`.
