# A loop that reads itself, calls other pages and cannot be undone spoils its replay

- **Found by:** A tester of other models' fixes, which was a model.
- **Cause:** A patch is read, a shadow [is too slow](sanitized-program-replays-a-hundred-times-slower.md), and there is no way back from trying the patch first. Nothing tells such a loop from the many that do not read themselves.
- **Tried:** The shadow alone, which was exact. But it made a replay of a second take minutes or hours for any program with many mappings or a large heap.
- **What would mend it:** An undo by a fork of the host process, which has no limit, or a shadow that also covers the pages that the loop calls. The miss is always exit code 3.

## A shadow that covers what the loop calls

Another model built the second idea. It narrows the bug, and the script now calls generated code.

- **Design:** After 1,024 traps on the way back into the site's page, the thread is stepped 1,000 times, and the next shadow has slots for every page that it ran, up to 16.
  Only the site's page loses its right to run. A return from any other copy finds its slot with no trap. That replaced the rule that grew a shadow across its own edges.
- **Test:** `telltales::so_does_one_with_such_stores_that_calls_other_pages`, for too many stores and for too many mappings. Both programs' replays differ without it. The first form of the script replays too.
- **Cost:** Each place in such a loop pays for the traps, the steps and the copies again. The traps of a shadow that was outgrown do not count towards the 200,000.
  So a loop that calls libc and does not read itself now stays in its shadow. In debug builds on a crowded core, one over 512 MiB replayed in 2.3 s and not 1.4, and one among 11,000 mappings in 5.4 s and not 1.5.
- **Left:** A loop that calls more pages, or a writable one that is not next to its own: each store there would be a trap, and a trampoline on the stack would make that every push.
- **The fork was only argued.** It would not cover shared memory, and its copies on write would cost a loop over 512 MiB about what [the larger undo](sanitized-program-replays-a-hundred-times-slower.md) did, at every place of every such program.
  Replaying again with shadows alone, after a miss, has no such cost. But a second try could hide a true difference, which is why the farm gives a replay none.

## Telling a loop that reads itself

A third model found that something does tell such a loop from the others: the shadow, in which the site's page need not be readable.

- **Fix:** For the second 100,000 of a page's traps, a load from that page is a trap too. One that reaches the site keeps the loop in its shadow for good, however slow. Any other loop goes back to the patch as before.
  A shadow also covers writable pages now, so a call of generated code costs no trap. Stores there count towards the 200,000.
- **Test:** `telltales::so_does_one_that_calls_generated_code_on_more_pages_than_a_shadow_covers`, with one page and with 40. The script passed five times of five, in 2 to 11 s each.
- **Cost:** Two more `mprotect`s at each of those traps, which was not measured. A loop that reads itself and calls over 16 pages pays a trap for every call.
- **Left, by reading:** Such a loop that first reads its site after the 200,000. It was not written.
