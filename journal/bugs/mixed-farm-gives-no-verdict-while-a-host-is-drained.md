# A farm of mixed hosts gave no verdict while a host was drained

- **Found by:** The tester of [the new rule for void runs](../void-runs.md), a model. No release had it.
- **How it showed:** Each host lacked some optional file, so each attempt was void. With no drain, twelve hosts took twelve attempts.
- **Cause:** A verdict stood only once every expected host had been tried.
- **Fix:** It stands, with a notice, after three void attempts.
- **Test:** [its reproducer](../../reproducers/mended/mixed-farm-gives-no-verdict-while-a-host-is-drained.sh).
