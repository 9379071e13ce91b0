# A drawn `reboot` that did nothing counted as passed

**Found by** a model that tested verdicts. A server that cannot boot a third time passed a sweep of two reboots.

**Cause.** The controller counted a drawn fault as missed only if it was of a kind that may find nothing.

**Fix.** A fault says that it was drawn, and [the ledger](../ledger.md) ends a run as untried if any such fault has not acted.

**Test.** `ledger::a_drawn_reboot_is_in_force_until_its_member_has_booted`.

**Cost.** Episode format 4.
