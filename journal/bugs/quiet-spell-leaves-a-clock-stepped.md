# A quiet spell leaves a clock stepped

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** After `$ANTITHESIS_STOP_FAULTS` the date was still an hour ahead. The manual said that every fault is undone.
- **Cause:** A step is an event, like a `corrupt`, and is not among the faults in force. Only a drift is ended.
- **Fix:** None: it is open. The step back would be a new fault, in the very time that is to have none. The manual now says that steps stay.
- **Test:** Its script, in `reproducers/open`.
