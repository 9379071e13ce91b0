# `shrink` turned a shutdown into a power loss

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** The `restart` came 1 ms after the `shutdown`, and a correct program failed that too.
- **Cause:** Any undoing was brought forward.
- **Fix:** A shortened shutdown ends with a `reboot`, and no move takes time from a graceful stop. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `twins::a_correct_twin_passes_every_plan_that_a_shrink_tries`.
