# A NetworkPolicy was taken and ignored

- **Found by:** A model that moved an operator over from kind.
- **How it showed:** With a policy that denies all ingress, a pod still answered. A chart with a wrong policy passed.
- **Cause:** The example's cluster has no enforcer.
- **Fix:** Each node of a `[kubernetes]` table [turns the policies into nftables rules](../network-policies.md). The example's cluster of shell scripts is as it was.
- **Test:** `crates/cli/tests/kubernetes/policy.sh`.
