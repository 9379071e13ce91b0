# Saving a scattered private mapping got forked workers killed for memory

- **Found by:** A tester of recent fixes to mappings, which was a model.
- **How it showed:** A program stored to every other page of a private mapping, forked four idle workers, and saved it to its file. Each process got its own copy of the pages, and one was killed.
- **Cause:** A write moves a file's pages to the top layer, and a private mapping must then show them there. [Shared pages stay in place](saving-a-private-mapping-kills-forked-workers.md) only if each gap
  between them is a mapping of its own on the host, of which a process may have 8,000.
- **Fix:** Two parts, and neither needs a mapping for a gap.
  1. A mapping with shared pages keeps its old view while that is still right. A write compares each page before and after, and only a change in a gap renews the view, for that chunk. Saving a mapping changes no gap, so it has no limit, in a branch too.
  2. Before a process with scattered pages forks, its files that were opened for writing move to the top layer, while nothing is shared yet. Any later change then shows by itself.
- **Test:** `memory::so_does_saving_one_whose_pages_lie_in_more_runs_than_the_host_has_mappings_for`, once for each part, with 12,288 gaps. The tester's 38,400 pass too.
- **Cost:** The first part reads twice what is written under an old view. The second copies the mapped part of the file into the store, even if it is never written. Neither was timed.

| option | why not |
|---|---|
| lift the limit of 8,000 | Tried. At 38,400 gaps the host refused a mapping, and the member was lost. |
| copy the pages, and count them once while their contents agree | The host would still hold every copy, and the agent gives up on a member that is far past its caps. |
| close the range, and present pieces as they are used | Linux does not join the pieces again in a forked process, so workers that read the table would reach the same limit. |
| a second file for the relatives, with their pages and the gaps | Stores through a shared mapping of the first could not be passed on, and a fork of the cluster would freeze it in turn. |
| move every privately mapped file before a fork | It would copy large read-only data that nobody writes. |

Only the first was built. [What is left](rewriting-a-scattered-private-mapping-kills-forked-workers.md) has its own entry.
