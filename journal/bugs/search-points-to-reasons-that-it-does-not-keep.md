# A search pointed to reasons that it did not keep

**Found by** a tester, a model.

**How it showed.** It exited with 3 and said to see each untried branch's reason, but had printed and saved none.

**Cause.** It shared its message with sweeps, which keep a folder for each branch.

**Fix.** It keeps one reason for each kind of fault that missed, and quotes it.

**Test.** `accounts.rs` in the simulated searches asks for the quotation.
