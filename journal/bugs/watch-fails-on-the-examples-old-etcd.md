# Watches failed on the example's old etcd

- **Found by:** A model that ran Kubernetes' conformance tests.
- **How it showed:** 7 to 11 of 30 watches that named no resource version ended with "Too large resource version".
- **Cause:** Kubernetes 1.34 does not ask etcd 3.4.23 for a watch's progress (inferred).
- **Fix:** A node of a `[kubernetes]` table has Debian 13's etcd 3.5.16, with which none of 30 ends so. The example's cluster of shell scripts is as it was.
- **Test:** `crates/cli/tests/kubernetes/watch.sh`.
