# A planned cut of an unused port passed

**Found by** a model that tested verdicts. A typo in `port` cut nothing.

**Cause.** Only the controller held faults against the ports that were cut, and only drawn ones.

**Fix.** Each such partition owes a dropped packet between its own sides while it lasts. Any part may see that, so the evidence is joined with the records.

**Test.** `ledger::a_fault_is_owed_until_it_has_acted_unless_it_is_optional_or_was_stored_before`.

**Cost.** A line that a guest or a caller repeats counts as met once any of them has dropped a packet. A spread cluster that has not ended, as under pytest, does not show this debt.
