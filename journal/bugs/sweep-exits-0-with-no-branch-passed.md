# A sweep exited 0 though no branch had all its faults

**Found by** the tester of verdicts, a model.

**How it showed.** It printed "0 passed, 20 missed a fault", and four of its five members were never hit.

**Cause.** A kind of fault counted as tested once it had acted once, anywhere.

**Fix.** A sweep or a search also needs one whole branch, and no member that is out of its reach. See [One conclusion](../one-conclusion.md).

**Test.** `every_reader_agrees_on_which_branches_and_sweeps_passed`, and the tests of `reach.rs`.

**Cost.** A sweep over members that lack its process now exits with 1, until it names its `members`. Each branch's verdict stores the names of the members that it hit or missed.
