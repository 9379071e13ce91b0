# A program that checked its code in three streams saw a mark

- **Found by:** A tester of other models' fixes, which was a model. No release had it.
- **Cause:** [A mark came back](rdrand-after-a-self-check-spoils-replay-silently.md#marks-that-come-back) at the first load two pages above it. CRC-32C reads three streams that are 8 KiB apart.
- **Fix:** Such a load only takes the page's right to run. The mark comes back at its next fetch.
- **Test:** `telltales::its_telltales_are_still_named_after_it_has_checked_itself` reads the mark last. That line was not seen to fail, but the tester's script was.
- **Left, by reading:** Such a check whose own loop lies on the marked page.
