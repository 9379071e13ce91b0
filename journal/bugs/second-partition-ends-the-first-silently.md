# A second partition ended the first with no word

**Found by** a model that cut two ports at one instant. The first was never cut, the report listed both, and the episode passed.

**Cause.** The switch held one partition.

**Fix.** It holds a list until `heal`. For the other kinds, [one account of what is in force](../faults-in-force.md) says which faults each new one ends.
A file whose fault would be ended as it begins is refused, and any other ending by the way gives a notice.

**Tests.** `faults_in_force::partitions_add_up_until_they_are_healed`, `a_fault_that_another_ends_by_the_way_gets_a_notice`, and rows of
`mistakes_are_refused_with_their_line_and_a_fix`. `a_partition_can_be_one_way_or_have_a_bridge` counted on the replacement, and now heals first. Its checks are unchanged.

**Cost.** A file that counted on the replacement needs `replace = true`. A packet that the agent handles is checked against each partition in force.
