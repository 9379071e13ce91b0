# A first boot that was cut short lost a node's mounts

- **Found by:** A tester, with a kind file that mounts `/var/lib/kubelet/config.json`, as kind's manual does for private registries.
- **How it showed:** After a wipe and a power loss before the join, that file and a static pod's manifest were gone, and nothing said so.
- **Cause:** The next boot deleted kubeadm's folders whole, with what the episode had put in them. So does `kubeadm reset`, after a join that fails.
- **Fix:** The first boot keeps a copy of those folders, which both put back.
- **Test:** `a_wiped_control_plane_keeps_its_files_and_makes_no_second_cluster_while_a_late_one_is_silent`.
