# A reboot that never happened passed

**Found by** a model that tested verdicts. A server that ignores `TERM` kept its memory, since the verdict came within the `grace`.

**Cause.** A fault had happened once it left the queue.

**Fix.** In [the ledger](../ledger.md) a `reboot` is met when its member has lost power, and a `shutdown` when its processes have ended.

**Test.** `ledger::a_fault_is_owed_until_it_has_acted_unless_it_is_optional_or_was_stored_before`.

**Cost.** Not taken: to ask a `shutdown` for the power-off too. A client that sees the last answer may rightly end while the kernel still flushes and sends.
