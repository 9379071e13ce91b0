# A false assertion in an `sdk.jsonl` of another folder passed

**Found by** the tester of verdicts, a model.

**How it showed.** A shell exported `ANTITHESIS_OUTPUT_DIR` and then wrote by itself, or a program resolved a link in it.

**Cause.** The kernel knew the folder only by the variable's text at an exec.

**Fix.** A file named `sdk.jsonl` or `sdk.json` in any other folder stays a plain file, and what is written or renamed to it is also read as assertions.

**Test.** `a_false_assertion_counts_in_any_folder_and_its_file_keeps_it`.

**Cost.** Each write to a file compares its name with two. Not measured. A copy of an old `sdk.jsonl` counts again.

**What failed, or was rejected.** Two earlier fixes each added ways to know the folder. To make every such file the file of assertions would swallow unrelated ones. Stores through a mapping, and writes through a hard link of another name, are not seen.
