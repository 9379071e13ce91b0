# A key beside a stall counted as having acted

- **Found by:** The tester of faults of names and paths, a model.
- **How it showed:** A fault with `stall = true` and `fail = 1.0` passed, though its one write was only held, and succeeded once the fault had ended.
- **Cause:** The kernel reports a request as it reaches the fault, and that counted for each of the fault's keys. A stalled disk serves nothing, so the keys that slow or fail a request never act.
- **Fix:** In a fault with `stall`, those keys are never satisfied. The run is `incomplete`, and the reason says to give the stall a fault of its own.
- **Test:** The script of this name, in `reproducers/mended`.
