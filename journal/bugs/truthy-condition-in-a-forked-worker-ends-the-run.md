# A truthy condition in a forked worker ended the run

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** A correct run under `multiprocessing` was `incomplete`.
- **Cause:** [The first fix](python-sdks-truthy-condition-ends-the-run.md) went by the greeting, which only the parent gives.
- **Fix:** An assertion whose place is in a `.py` file is read so too.
- **Test:** A case of `only_pythons_sdk_may_give_any_value_as_a_condition`.
- **Cost:** None.
