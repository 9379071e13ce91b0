# A wiped control plane and balancer made a second cluster

- **Found by:** A tester, a model.
- **How it showed:** The first control plane and the balancer were wiped while the late control planes were cut off. It ran `kubeadm init` again.
- **Cause:** A blank balancer said that there had never been a cluster.
- **Fix:** The agent tells a member which boot is its very first. The balancer notes that on its disk, and speaks for late control planes only while that note is there. See [the design](../nodes.md).
- **Test:** `a_wiped_control_plane_keeps_its_files_and_makes_no_second_cluster_while_a_late_one_is_silent`.
