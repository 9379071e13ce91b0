# An agent that had joined `up` gave up in a shortage of its disk

- **Found by:** The tester of the fixes to the farm, a model.
- **How it showed:** Another program filled the disk of `up` for 30 s. An episode on an agent with its own disk was given up after two attempts.
- **Cause:** The store refused alike what can never fit and what had waited 5 s.
- **Fix:** The second is now `store-full`, which such an agent takes for the farm's trouble.
- **Test:** `what_has_only_waited_is_not_called_too_large`.
