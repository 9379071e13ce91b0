# A loop that wrote over 32 MiB replayed nine times slower

- **Found by:** The tester of guests and replays, a model.
- **Cause:** A replay tries its quick patch only while it can undo the burst, and gave that up at 32 MiB however long the leg was. It then ran all of `snprintf` from a shadow, to save copies that take a fraction of the leg.
- **Fix:** The limit is a byte for each nanosecond that the leg ran, from 32 MiB to 1 GiB. So the copies never take much longer than the leg did, which was [why the limit was lowered](sanitized-program-replays-a-hundred-times-slower.md). That rate is an estimate.
- **That was not enough.** Of 1,000 drawn loops, 18 still replayed 6 to 31 times slower than they ran, and each wrote 40 MiB in short legs. So undos now have a spare budget too, of 256 MiB at first, and a shadow adds a byte for each nanosecond that it loses.
  In debug builds, six such replays went from 0.67–1.91 s to 0.19–0.34 s, for runs of about 0.2 s. Two that wrote 200 MiB went from 0.29 and 0.37 s to 0.65 and 0.41 s.
- **Test:** The script, in `reproducers/mended`. It ran and replayed in 2.6 s each. No test times the spare budget.
- **Cost:** A replay may hold up to 1 GiB of copies during one leg.
- **Left:** A leg that writes over 1 GiB still gets a shadow. Nothing else tells whether it reads its own code.
