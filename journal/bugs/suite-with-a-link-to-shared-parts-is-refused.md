# A suite with a link to shared parts was refused

**Found by** the tester of the fixes to verdicts, `retry` and clients, a model.

**How it showed.** `suite/common` led to a folder of parts, of which the suite included one. `run` exited with 2 for the other. Two nested links also ran one episode twice.

**Cause.** Linked folders had just begun to count as parts of a suite, in the order of the links' names.

**Fix.** A link to a folder from which the suite includes parts is skipped with a notice, as in 9b1f49ad. Outer folders are walked first.

**Test.** `a_folder_that_is_linked_for_its_parts_is_skipped_and_nested_links_count_once`.

**Cost.** Episodes in such a folder run only if it is named.

**What failed, or was rejected.** Nothing.
