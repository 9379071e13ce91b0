# An install step's `make` kept a stale file

- **Found by:** Reading.
- **How it showed:** By the code, a `run` step saw a generated file and its edited source with one time, so `make` did not generate it again. The old manifest was installed, and the test passed. A binary file kept its real time, and so looked newer than any source.
- **Cause:** A step's files had one fixed time, to keep the times of a checkout out of its stage's key. The test's own files kept their times, but an upload has whole seconds, so two within one second were equal too.
- **Fix:** All the files of such a machine are sorted by their times, and dated one second apart in that order. Equal times stay equal. The order is in the key, and the times are not.
- **Other ways:** Real times would have cost the install at each checkout. Running every `run` step each time would have cost it always. Two checkouts can still differ in their order, since files that git writes within one tick of the clock are equal. That costs a step, and never the boot.
- **Mended later:** [Rules that depend on a folder](make-in-a-test-did-not-see-a-folders-time.md).
- **Test:** `make_finds_the_same_files_stale_in_a_step_and_in_the_test_and_a_later_checkout_keeps_the_stages`, with `make` as its judge.
