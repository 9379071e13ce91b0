# A shutdown of a Kubernetes node killed its pods

- **Found by:** A model that moved an operator over from kind.
- **How it showed:** No `preStop` hook ran, and containers often died within 0.1 s of a `shutdown`.
- **Cause:** Every process got `TERM` at once, and containerd killed the containers of the shims that died of it.
- **Fix:** A node of a `[kubernetes]` table [shuts down in order](../graceful-node-shutdown.md). The example's cluster of shell scripts is as it was.
- **Test:** `crates/cli/tests/kubernetes/shutdown.sh`.
