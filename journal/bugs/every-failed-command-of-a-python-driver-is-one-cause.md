# Every failed command of a Python driver was one cause

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** A regression was "not new", and a search kept one of two bugs.
- **Cause:** The place was in `subprocess.py`, and with a place all quoted words were dropped.
- **Fix:** The place is the program's own innermost frame. Quoted words stay in lists, and in Python's exceptions other than `KeyError` and assertions. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `failure::tests::failures_that_differ_in_their_test_their_place_or_their_words_stay_apart`.
- **Cost:** A command with a random word in it makes several groups.
