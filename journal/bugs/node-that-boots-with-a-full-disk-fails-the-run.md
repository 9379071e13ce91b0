# A node that booted with a full disk failed the run

- **Found by:** A tester, a model.
- **How it showed:** A `restart` during a `disk` fault failed the episode with `kind-worker exited with 1`.
- **Cause:** Every boot wrote some files, and any error ended the node's program.
- **Fix:** A file that is right is not written again. A step that fails is tried again if the node has joined before, or if the disk takes no writes. A first boot begins again in that case. It still ends the node if the disk fails only now and then, and the test write succeeds. See [the design](../nodes.md).
- **Test:** The branches `read-only` and `wipe` of `crates/cli/tests/kubernetes_pods/recovery.toml`.
