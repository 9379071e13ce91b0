# A lone opaque whiteout made no folder

- **Found by:** The second tester of clients, which was a model, as a lead.
- **How it showed:** A layer with only `d/new/.wh..wh..opq` gave no `d/new`.
- **Cause:** Since the fix for whiteouts in replaced folders, every whiteout in a missing folder counted as done.
- **Fix:** An opaque one makes its folder, which then counts as its layer's own.
- **Test:** `archives::an_opaque_whiteout_alone_makes_its_folder`.
- **Cost:** None.
