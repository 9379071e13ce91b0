# A second control plane could not join over a slower network

- **Found by:** A model, which tried a larger `latency` as lookahead.
- **How it showed:** With `latency = "2ms"`, `control-planes.toml` failed 4 runs of 5, and 2 of 2 here, with `can only promote a learner member which is in sync with leader`.
  With free computing it failed at the base latency too.
- **Cause:** kubeadm 1.34.3, and not Lockstep. The message is only the last error that it kept. After four early tries it never asked for the promotion again, and instead had 241
  `MemberList` calls refused with `rpc not supported for learner`. It adds the learner to its endpoints, makes a new client for each check, and that uses whichever connection is
  ready first. The learner is on its own machine, and the leader three round trips away. The client would try another endpoint, but knows the refusal only by the status code of later servers than Debian's 3.4.
- **On Linux:** The same. The same kubeadm ran `join phase etcd-join` against plain etcd and kube-apiserver processes in a network namespace, with a proxy in front of the leader.
  With 2 ms each way it failed twice of twice, after 252 and 296 refusals. With only the proxy's own delay it got through after 127. Users met it on real machines, as [kubeadm's issue 3287](https://github.com/kubernetes/kubeadm/issues/3287), and
  [pull request 137251](https://github.com/kubernetes/kubernetes/pull/137251) took the learner off the list.
- **Fix:** conda-forge has no later kubeadm. So `node.sh` refuses connections to its own etcd's client address until that has a vote. Both runs at 2 ms then joined, with no call refused.
  Drop that with the next kubeadm.
- **Test:** `benches/digests.py --only boot`, whose free boot failed without it.
