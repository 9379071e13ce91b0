# A wiped control plane made a second cluster while the late ones were cut off

- **Found by:** Reading the code, and then a run.
- **How it showed:** Of three control planes, two were late and had joined. The first was cut off from them and wiped. It ran `kubeadm init` again, and the episode failed with `invalid peer certificate`, where the node should have waited and joined.
- **Cause:** A late control plane's silence was taken to mean that it had not started. A blank machine cannot know the time.
- **Fix:** The balancer says that there is no cluster until it has seen one, and notes that on its disk. A late one's silence is excused only on its word. A balancer that is wiped too, and reaches no control plane that has joined, was [still mistaken](wiped-control-plane-and-balancer-make-a-second-cluster.md).
- **Test:** `a_wiped_control_plane_keeps_its_files_and_makes_no_second_cluster_while_a_late_one_is_silent`.
