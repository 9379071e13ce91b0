# A loop that reads itself, calls other pages and cannot be undone spoils its replay

- **Found by:** A tester of other models' fixes, which was a model.
- **Cause:** A patch is read, a shadow [is too slow](sanitized-program-replays-a-hundred-times-slower.md), and there is no way back from trying the patch first. Nothing tells such a loop from the many that do not read themselves.
- **Tried:** The shadow alone, which was exact. But it made a replay of a second take minutes or hours for any program with many mappings or a large heap.
- **What would mend it:** An undo by a fork of the host process, which has no limit, or a shadow that also covers the pages that the loop calls. Neither was built. The miss is always exit code 3.
