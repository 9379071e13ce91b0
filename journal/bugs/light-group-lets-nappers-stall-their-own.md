# A light group let nappers stall the threads of their own group

Found by a tester of the guest kernel, a model. Some of eight equal nappers woke up to 860 ms late while a group of weight 1 was busy.

**Cause and fix.** Those of [the starved nicer thread](other-group-starves-a-nicer-thread.md). All nappers were clamped to one standing, so none was ever far ahead, and those that a timer woke always went first.
The worst is now 38 ms.

**Test.** `crowds::nappers_take_turns_beside_a_light_group` failed before.
