# The replay of an episode that was removed as it started differed

- **Found by:** A tester of the farm under load, which was a model.
- **How it showed:** `rm` ended an episode at cluster time 0, and its report called it replayable. Its replay exited with 3: "at 0.000000s, it did not end".
- **Cause:** A replay's first stop comes after its members have booted, and the recording ends before that.
- **Fix:** A run that ends `incomplete` at time 0 is called not replayable: "it was ended before it began". It has nothing to show.
- **Test:** Its script, in `reproducers/mended`.
- **Cost:** None.
- **What failed:** Letting such a replay end at 1 ns. It then had results, where the recording has none.
