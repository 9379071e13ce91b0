# A profile puts all of a loop's time on its clock readings

**Found by** the tester of the core, a model, as a lead: Go's `TestTimeVDSO` fails only in a guest. It is open.

- **It shows** as 499 of 499 samples in the vDSO's caller. The test wants one in the code around it, and Linux gave 7.
- **Cause:** A timer's signal is delivered at the step at which it falls due. Only a long burst is left at a place between steps.
- **Not tried:** Delivering inside short bursts. It needs a place that a replay finds again for each signal.
- **Reproducer:** `reproducers/open/profile-puts-all-time-on-clock-readings.sh`.
