# A loop that wrote over 32 MiB replayed nine times slower (narrowed)

- **Found by:** The tester of guests and replays, a model.
- **Cause:** A replay tries its quick patch only while it can undo the burst, and gave that up at 32 MiB however long the leg was. It then ran all of `snprintf` from a shadow, to save copies that take a fraction of the leg.
- **Fix:** The limit is a byte for each nanosecond that the leg ran, from 32 MiB to 1 GiB. So the copies never take much longer than the leg did, which was [why the limit was lowered](sanitized-program-replays-a-hundred-times-slower.md). That rate is an estimate.
- **Test:** The script, in `reproducers/mended`.
- **Cost:** A replay may hold up to 1 GiB of copies during one leg.
- **Left:** A leg that touches new memory faster than that still gets a shadow. Nothing else tells whether it reads its own code.
