# A search counted unchecked branches as passed

**Found by** a model that tested trunks. Branches whose history never ended were "passed" if they also ended before a drawn fault.

**Cause.** `settle` put a flaw only in place of a pass, and the search takes an early verdict for a pass.

**Fix.** A flaw also replaces an early verdict, and the search goes by the typed cause.

**Test.** `a_check_that_was_never_read_is_worse_than_an_early_verdict`.

**Cost.** None.

**A lead that is no false pass,** by the code. A slow check can outlast a search's cut-off. A failure that it finds within the 10 s of the stop still counts. A
slower one is stopped by force, and the branch counts as cut off, so the search exits with 3 and keeps a branch of that kind. It was not tried.
