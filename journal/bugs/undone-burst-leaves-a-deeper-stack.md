# A burst that a replay undid left the stack deeper

- **Found by:** The fixer of [stack that was only read](stack-that-was-only-read-is-taken-back.md), a model, while trying to break that fix. The bug was older.
- **How it showed:** A recursion read its own code, while another thread read `/proc/self/statm`. The replay stopped with "did not come to the place".
- **Cause:** The [first try](code-that-reads-itself-spoils-replay.md) at a place ran too far, and was undone. The pages of stack that it had touched got their zeroes back, but still counted as used.
- **Fix:** Undoing gives those pages back to the host.
- **Test:** The second way of `a_replay_sees_the_stack_no_deeper_than_its_run_did`.
- **Cost:** A replay lists the unused part of the stack once for each place. Not measured.
