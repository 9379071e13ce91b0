# Saving a scattered private mapping gets forked workers killed for memory (narrowed)

- **Found by:** A tester of recent fixes to mappings, which was a model.
- **How it showed:** A program stored to every other page of a private mapping, forked four idle workers, and saved it to its file. Each process got its own copy of the pages, and one was killed.
- **Cause:** [Shared pages stay in place](saving-a-private-mapping-kills-forked-workers.md) only if each gap between them can be a mapping of its own on the host. A process may have 8,000, and got none back before an `exec`.
- **Fix:** The kernel keeps the gaps themselves, so one that is unmapped, folded or cut again no longer counts.
- **Test:** None for that. What is left has its script in `reproducers/open`.
- **Left:** Over 8,000 gaps at once. The tester's 38,400 would need more mappings than a host allows.
- **Only argued:** Presenting the range at its next use would spare only workers that never read it. Leaving the copies out of the count needs to know which are written later, which takes a guard on each.
- **A failed attempt:** With the limit of 8,000 lifted, so that only the count of the host's room held, the script's 12,288 gaps passed. At 38,400 the host refused a mapping, and the member was lost
  in every attempt, which is worse than a kill for memory. So it was undone. A higher limit would only move the edge, and take room that guards and shared mappings count on.
