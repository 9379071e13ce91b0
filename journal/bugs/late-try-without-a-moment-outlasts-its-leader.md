# A late try that names no moment is obeyed by the next leader (open)

- **Found by:** A model that checked the test which [an undone fix](late-try-outlasts-a-change-of-leader.md) had replaced.
- **How it shows:** A drain's second try is obeyed and undone, and the controller restarts. The first try then arrives, with `Lockstep-Try` alone, and drains the host again.
  By reading, a command sends such a try too, after three 412s in a row.
- **Cause:** Only the leader's memory has the tries. The manual says so.
- **Tried, and undone:** bf0a811b stored them, and the script passes with that fix. Their keys stayed for good, which the soak's rule `no_leak` rejects, so 9d555c7e took it out.
- **Left to try:** Store only tries that name no moment, in one key of bounded size. And a command's fourth order could still name the term.
- **Script:** `reproducers/open/late-try-without-a-moment-outlasts-its-leader.sh`.
