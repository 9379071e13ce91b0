# A `post_start` hook's output is dropped

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** A hook failed its episode, and no log had its message.
- **Cause:** Hooks run as health checks do, with `/dev/null` for their output.
- **Fix:** None: it is open, and has had no attempt. In the member's own streams it would change what existing tests read there.
- **Test:** Its script, in `reproducers/open`.
