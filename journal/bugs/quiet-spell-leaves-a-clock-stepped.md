# A quiet spell leaves a clock stepped

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** After `$ANTITHESIS_STOP_FAULTS` the date was still an hour ahead. The manual said that every fault is undone.
- **Cause:** A step is an event, like a `corrupt`, and is not among the faults in force. Only a drift is ended.
- **Before the fix:** The step back would be a new fault, in the very time that is to have none. The manual now says that steps stay.
- **Fix:** As a spell begins, each such member gets one step to the cluster's date, which also takes back what a drift had gained. The step is an undoing like the spell's others, and shows among the run's faults. Every part keeps every member's date for this, since all must apply the same faults. A step that its member was off for, or that is undone for a `first_`, has not acted. A later written step that would only take back an undone one is left out.
- **Cost:** A program that cannot bear a step back now meets one after a step ahead.
- **Test:** `compose::templates::a_quiet_spell_puts_dates_right`.
