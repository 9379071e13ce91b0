# A short race never showed (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Linux did most of 3,000 jobs twice, and twenty guests did none.
- **Cause:** A short burst always ran whole.
- **Fix:** Some are [split](../splits-and-spins.md).
- **Test:** `cpus::short_windows_race_in_c` and its siblings.
- **Cost:** Up to 4.5% of the real time.
- **Tried, and left:** Such races are still far rarer than on Linux, and the case stays open for that. Ten times the share for spells was built and dropped:
  the reproducer's runs then did 31 jobs twice where they do 22, and a crowded Linux about 170. That would cost every long run up to 45% of its time.
