# `exec` fails if its daemon shares a silent filter

- **Found by:** A model that tested verdicts saw it in the code, and another showed it.
- **How it showed:** A command that prints a line into `grep ERROR`, and leaves a daemon with the same output, gives an error in place of its 0.
- **Cause:** [A filter goes with a daemon](exec-under-su-drops-output.md) only once it has printed since others wrote to it.
- **Fix:** None: it is open. A `grep` that has matched, and holds the line in its buffer, has made the same calls, and to leave that one would lose output with no error. The daemon can be given `>/dev/null 2>&1`.
- **Test:** Its script, in `reproducers/open`.
