# Signals for an autoscaler, and hosts that fall empty

## The problem

`queued_episodes` was the only signal. A batch with `--jobs 1` gave 999 on an idle farm, and nothing measured work. And each episode went to the least loaded host, so four episodes kept four hosts from leaving.

## The signals

`wanted_cores` applies `--jobs` and then the team's cap to each batch's queue, and weighs it by the cores that its kind was seen to use. With no hosts, 1,030 queued episodes gave 24 in the test: 1 with `--jobs 1`, 20 with no limit, and 3 under a cap.
A search has no end to its queue, so it counts only what it has drawn. It uses the hosts that are there, and does not ask for more.

`queued_core_seconds` goes by the batch's own verdicts. A cost for each kind would be finer, but a batch opens its jobs one at a time, and a scrape must not walk a million slots under the farm's lock.

## Which host gets work

| option | verdict |
|---|---|
| Pack every host | No. A lone cluster borrows idle cores, and a farm of lasting hosts gains nothing from an empty one. |
| Pack ephemeral hosts only while the queue is empty | With a queue, every host is full anyway. So the condition changes nothing. |
| The fullest ephemeral host first | The order changes as episodes end, so no host is sure to stay empty. |
| Lasting hosts by load, then ephemeral ones by name | Chosen. It is only another key in the index of loads. |

Callers' clusters need no core to be placed, so packing would put them all on one ephemeral host. They still spread, by their descriptors.

An agent that exits when it is idle was not built. Whatever started it would start it again, unless that is the autoscaler, which has `host_clusters` and SIGTERM.
The manual's query has not been run against Prometheus, nor with a real autoscaler.

## The Helm chart

Agents are a DaemonSet, since two agents' pods on one node cannot see each other's claims on cores. So what scales is the pool of nodes. Controllers are a StatefulSet, because agents need each one's own name.

It passed `helm lint` and a strict dry run on kube-apiserver 1.34.3. Its two commands, run as plain processes with its arguments and variables and a folder for the bucket, made a farm that passed an episode.
No kubelet has run it, and CI does not check it.
