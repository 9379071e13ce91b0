# A minority of pods was a majority

- **Found by:** A tester, a model.
- **How it showed:** Soon after a deletion, `pick = "minority"` hit two of three running pods.
- **Cause:** The portion was taken of terminating pods and their replacements together.
- **Fix:** A terminating pod counts only if it is a StatefulSet's, whose replacement waits for it. See [the design](../nodes.md).
- **Test:** The branch `plain` of `crates/cli/tests/kubernetes_pods/recovery.toml`.
