# A link that was faulted, mended and faulted again spoiled replays

- **Found by:** The tester of the core, which was a model.
- **How it showed:** Replays differed under the defaults.
- **Cause:** A plain link's packets pass the switch only at some windows' ends, and each of those threw the link's dice.
- **Fix:** A plain link throws no dice. Nothing else of a link changes with such a packet: it is not delayed, so it enters no backlog.
- **Test:** `what_a_mended_link_carries_changes_no_later_loss` in `switch.rs`.
- **Cost:** None.
