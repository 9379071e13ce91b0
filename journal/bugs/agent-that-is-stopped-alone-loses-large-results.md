# An agent that was stopped alone lost a caller's output with its large results

- **Found by:** A tester of closed hosts, a model.
- **How it showed:** With 700 MB of `results`, the agent exited 13 s into a notice of 60 s, and both the results and the output were lost.
- **Cause:** An agent with no other host gave itself 5 s to hand in, and the leader gave results 3 s, whatever was left of the notice.
- **Fix:** The agent stays while it has a leader and anything to hand in, up to its notice. It ends the collecting itself 2 s before that, and then [stores the output without large results](../handing-over.md#results-that-are-too-large-for-a-notice).
- **Test:** `reproducers/mended/agent-that-is-stopped-alone-loses-large-results.sh`.
