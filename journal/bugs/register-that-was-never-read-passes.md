# A register that was never read passed

**Found by** a tester, a model.

**How it showed.** Redis lost 20 acknowledged writes, all of the driver's reads failed, and the run passed.

**Cause.** Each model had its own rule for what proves something, and the register had none.

**Fix.** One gate makes every pass. It needs a read that saw a write, and a read of each written key after the last
fault. See [one proof for all histories](../one-proof-for-histories.md).

**Test.** `every_model_at_every_level_owes_a_read_of_a_write_and_one_after_the_last_fault`.
