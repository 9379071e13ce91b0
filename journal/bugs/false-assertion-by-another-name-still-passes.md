# Three more ways to `sdk.jsonl` were not heard

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** A redirected output was opened again as `/dev/fd/3`, a file was mounted on the default folder's name, or a FIFO was open before it got the name.
- **Cause:** [The mark on openings](false-assertion-through-a-fifo-passes.md) was set only by a name.
- **Fix:** It also passes through `/proc/self/fd`, and to the openings that a file has as it is marked. A mount on the file of assertions counts as having its name.
- **Test:** Three more cases of `an_assertion_counts_once_whatever_kind_of_file_takes_it`.
- **Cost:** Marking a file looks through all descriptors. Not measured.
