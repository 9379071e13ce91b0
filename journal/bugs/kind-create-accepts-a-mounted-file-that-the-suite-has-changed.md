# `kind create` accepted a mounted file that the suite had changed

- **Found by:** A tester, which was a model.
- **How it showed:** The suite rewrote a file of `extraMounts` and created its cluster, whose node kept the old copy.
- **Cause:** Only the kind file's text was compared.
- **Fix:** Each `hostPath` must have the digest that the nodes were given, or the one that it had when the test began.
  See [the design](../other-tools-input.md).
- **Test:** `a_mount_must_be_as_the_nodes_got_it_or_as_the_test_did`.
