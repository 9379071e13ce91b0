# A disk fault passed with one of its keys unmet

**Found by** a model that tested verdicts. `fail_reads` beside `write` met no read, and `fail`, `full` and `flush` never had to meet anything.

**Cause.** The kernel told only of reads and writes, and any one met the whole fault.

**Fix.** The kernel tells of five kinds of request, and each key is owed by itself.

**Test.** `ledger::a_fault_is_owed_until_it_has_acted_unless_it_is_optional_or_was_stored_before`.

**Cost.** A `full` disk under a program that only overwrites is now `incomplete`. A share need not draw a failure, or a verdict would turn on chance. A write-back that the kernel only catches up with as the fault ends does not count.
