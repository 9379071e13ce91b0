# A service that needs the tests fails the run after their pass

- **Found by:** A tester of the clients, a model.
- **How it shows:** The tests' service has a mock that a worker polls. The worker exits a few times at the start, until the mock is up, and then runs well until the tests pass at 22 s. The run goes on for its recovery, the mock is gone, and at 3m05s it fails with "w keeps exiting with 1". [An earlier fix](run-past-its-verdict-fails-a-sound-system.md) left this case out. 9b1f49ad passes it.
- **Cause:** `note_error` and `comes_too_late` in `services/recovery.rs` count every error after the verdict of a service that has not yet run for a minute, even if it was running at the verdict.
- **Fix:** [A run ends at its verdict](../crash-loops.md), and a loop is three errors in a row.
- **At 0ff946fc:** None yet, and no code was tried. A loop that begins only after a verdict member's exit could be `incomplete`, with advice to let the tests run for a minute.
- **Test:** `a_service_may_need_the_tests`.
