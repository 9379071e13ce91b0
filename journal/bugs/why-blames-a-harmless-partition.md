# `why` blamed a harmless partition

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** Forks after that partition all failed.
- **Cause:** They dropped a later partition, and with it the `heal` of both.
- **Fix:** `why` drops faults by the same code as `shrink`. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `twins::a_correct_twin_passes_every_fork_of_an_inquiry`.
