# A proxy's time-out on the lifeline killed a living `exec`

- **Found by:** The tester of the latest fixes, a model. It was a regression of [the lifeline](vanished-caller-that-had-stopped-reading-keeps-its-hold.md).
- **How it showed:** Behind a proxy that times out silent replies but not WebSockets, an `exec` whose reader paused lost its hold and the rest of its output, with exit 3.
- **Cause:** Any end of a lifeline counted as its caller's vanishing.
- **Fix:** Only a lifeline whose latest connection ended for want of answers counts: a time-out, or the "unreachable" that Linux gives in its place. The listener notes that, since the HTTP server hides it.
- **Test:** `reproducers/mended/proxy-time-out-on-the-lifeline-kills-a-living-exec.sh`, and a unit test in `callers.rs`.
- **Cost:** A caller that had long stopped reading is noticed only by its own socket if it vanishes behind a proxy, or if its machine restarts within seconds and resets the lifeline. Time was not measured.

**A second opinion on the replaced unit test,** by a model that did not write it: the old one asserted the faulty rule, that any end of a lifeline counts. The new one checks both sides of the right rule, and still checks the clean-up.
