# A recovery is judged amid a driver's faults

- **Found by:** A tester of histories, a model.
- **How it showed:** A check between a driver's freeze and its thaw gave `late-recovery`. And a fault that was asked for after the last check needed no recovery at all.
- **Cause:** The faults counted as over whenever none was planned.
- **Fix:** A lack of recovery proves nothing while a fault that was asked for is in force. A fault calls for another check, as an operation does.
- **Test:** `a_recovery_is_judged_only_after_the_faults_that_a_driver_asks_for`.
