# A power loss in an upgrade ended the control plane for good

- **Found by:** A tester, with a power loss 5, 20 and 60 s into `/lockstep/upgrade`.
- **How it showed:** After the one at 20 s, `kube-apiserver.yaml` was empty. The API server never came back, and the command failed each time, though the manual said to run it again.
- **Cause:** kubeadm renames a new manifest into place and flushes nothing. Linux would do the same to it.
- **Fix:** The command first flushes a copy of kubeadm's files, and deletes it once kubeadm's own are flushed. A boot that finds the copy puts it back. To test kubeadm's own weakness, run `kubeadm upgrade` directly.
- **Test:** `a_late_node_pulls_through_a_mirror_and_is_upgraded`.
