# Other tools' input means what it means to them

Testers, which were models, found eleven places where Lockstep translated the input of Docker, Compose, kind or Helm by a
hand-written list, and dropped what the list missed. The rule is now: **input means what it means to its own tool, or it
is refused.**

## The stand-ins' list is turned round

A list named the refusals that fail an episode, so each form that it missed was a false pass. Now a list names the harmless
ones: commands that only read, and those about containers or images that are not the cluster's. A form that this list
misses is a loud failure.

`docker exec` on a node is not harmless. `docker exec NODE crictl images || true` only looks, and
`docker exec NODE sysctl ... || true` changes the cluster, and the two look alike. A real kind that asks Docker for its
nodes fails the episode too, since its `create` may be ignored.

## Mounts

| compare a `hostPath` in the test with | result |
|---|---|
| what the nodes were given | Refuses a suite that touched nothing, if git ignores the file or it is outside the project. |
| what it was when the test began | Refuses a suite that renders an ignored file exactly as it was rendered outside. |
| either | Built. |

Each mount is hashed once outside, and twice in the test.

## Choices that differ from a plain refusal

- **Ports** keep their loopback addresses. That took fewer lines than a refusal would have, once replicas shared ranges.
  A clash is refused only if there is a `[test]`, since nothing else uses the ports. `docker-compose config` is the judge
  of the short forms.
- **Lists in `set`** go to Helm as they are, so Helm itself reads them. Commas in any other value are still escaped.
- **Archives** are not read by the code of `--images`, which would bring a registry's client into the nodes' static
  program. The stand-in needs no choice of platform: it asks whether the episode's image is among those that an entry leads
  to.
- **`COMPOSE_` variables** that Lockstep does not know are left alone, since projects use that prefix for their own.

## What is now refused

- **A kubeadm patch that is only for `v1beta4`.** kind 0.31 passes over it for the releases that Lockstep has, and Lockstep
  applied it. Passing over it too would have taken it, in silence, from those who wrote it for Lockstep. It is refused like
  any other patch that matches nothing. Two of [49 public files](leaving-the-shell-cluster.md) have one.
- **`pre_stop`,** which was dropped.
- **A build in the test with another `--secret`** than the one outside. Only the ids count, as for Docker's cache.
- **`lockstep kubectl -- cp`,** which copied to a node and exited with 0.

Services now have Docker's fourteen capabilities, and the preset `KUBECONFIG` loses its cluster with `kind delete`.
`loadBalancerIP` is still ignored, and a balancer that is only for IPv6 stays pending. The manual says so.
