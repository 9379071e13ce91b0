# A Python test passed though its aimed fault had not acted

**Found by** asking for aimed faults from pytest. No release had this.

**Cause.** A test's cluster gets no verdict, so the plugin asks which of the test's own faults have yet to act. That list lacked an aimed fault that was still looking for its targets.
It also lacked a plain fault that an aimed one had come to, such as a full disk that met no request: a test's own faults are those in the lineage since its fork, and only the aimed one is there.

**Fix.** The list has the first, and the ledger's entry for the second knows its aimed fault.

**Test.** `test_an_aimed_fault_that_has_yet_to_act_fails_its_test`.
