# A node returns to what the cluster asks of it

Testers, who are models, found that `lockstep-node` was a poor init. Any error ended it. It did each duty once, and
trusted its memory or the API server's over the machine's state. The rule is now that a node recovers once a fault has
ended, and that whatever aims at a pod asks the pod's node.

## Options

| problem | not taken | taken |
|---|---|---|
| A pull must flush each layer before it is recorded. | `ctr images pull --sync-fs`, which Debian's 1.7.24 lacks. The image has no `crictl`, and a generated CRI client is large for one call. | One gRPC call over `h2`, with a message of one field. |
| A disk fault must not end a node. | Trying every step again for ever, which would turn a wrong kubeadm setting into a hang. | An error is final only if the node has never joined and a test write succeeds. A file that is right is not written, so a node whose pods have filled its disk still starts the kubelet that evicts them. |
| Volumes must be writable after a wipe. | Setting the mode at each boot, which would undo a database's `chmod 700`. | Only a first boot makes the folders. |
| A pod's address may be stale. | Using the sandbox's real address. The rules on other nodes name that pod too, and would still be wrong. | The node binds the address in the sandbox, and the fault misses if it cannot. |
| A blank balancer may be a wiped one. | Letting only a control plane's very first boot make a cluster, which would stall after any early `restart` of it. | The balancer notes its own very first boot on its disk. |
| A layer's certificate may be newer than a kept boot. | The times in the layer, which reproducible builders set back. | The time at which this machine first saw the layer. |

## Costs

- A fault for a pod's packets runs `ctr` twice more for the pod, and twice for each peer.
- A pod whose sandbox is not running, or has such a peer, makes the fault miss.
- A first boot lists the volumes, applies its rules once more, and runs `ctr` once for each image that it pins. A later boot runs `ctr` once more.
- A suite with `urls` needs their servers at each run.
- A new layer with a binary file that is no program boots the cluster again. So does any such layer on a machine with an
  empty cache, even if the farm has kept a boot.
- The agent's new fields in errands are ones that an older `lockstep-node` ignores, so stored episodes still run.

## Not done

- A relaunched node keeps its routes to nodes that have gone meanwhile.
- A disk with `fail` below 1 can still end a first boot.
