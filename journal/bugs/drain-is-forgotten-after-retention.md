# A drain was forgotten once its host had been off for `--retention`

**Found by** a tester of the operator's tools, a model.

**How it showed.** The host came back undrained, and took work.

**Cause.** The sweep deleted each lost host's record.

**Fix.** It keeps those that are drained.

**Test.** `a_host_that_is_long_gone_is_forgotten_unless_it_was_drained`.

**Cost.** A host that is drained and gone for good is listed until `drain --undo`.
