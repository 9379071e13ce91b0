# A caller's fork stands still behind any branch

- **Found by:** A tester of [the fix for starved branches](branches-starve-for-ever-behind-a-callers-fork.md), a model. That fix names it as its cost.
- **How it shows:** On a host that is short of memory and runs a batch's branches, `exec` of `echo` in a caller's fork took 4 s, and `sleep 1` had not ended after 20 s. Before that fix it depended on which had the lowest id.
- **Cause:** `spared` in the agent's `shortage.rs` always chooses a batch's copy, and copies take no turns.
- **Fix:** None: it is open.
- **Weighed, and not built:** Sparing one copy of each kind, or letting the two take turns. Either way two copies grow in room that is kept for one, and a caller's need never free its share. A wait would become a kill for memory.
- **Test:** `reproducers/open/callers-fork-stands-still-behind-any-branch.sh`.
