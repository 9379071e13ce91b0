# A running service lost its name for good

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** A client had booted while it was off, and later started again by its policy.
- **Cause:** Each start has a new network stack, which took [the list of stopped services](stopped-service-still-resolves.md) from the boot.
- **Fix:** The kernel keeps the present list beside the stacks.
- **Test:** `a_container_that_starts_again_knows_who_has_stopped_since_its_boot`.
- **Cost:** None.
