# A pod's false assertion passed

**Found by** the tester of verdicts, a model.

**How it showed.** A pod with no `ANTITHESIS_OUTPUT_DIR` wrote its line to a plain `/sdk.jsonl`.

**Cause.** A container gets none of the member's variables.

**Fix.** As for [broken-assertion-in-sdk-jsonl-passes](broken-assertion-in-sdk-jsonl-passes.md).

**Test.** `a_false_assertion_counts_in_any_folder_and_its_file_keeps_it` unsets the variable. The script was run again with a real pod.

**Cost.** None beyond that fix's.
