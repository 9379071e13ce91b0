#!/bin/bash
# The cluster of a kind file, with dual stack, and an image that is named by its digest.
set -eux
field() { kubectl get "$1" -o "jsonpath={$2}"; }
[ "$(kubectl config current-context)" = kind-dual ]
[ "$(field node/dual-worker .metadata.labels.tier) $(field node/dual-worker .status.capacity.pods)" = "front 9" ]
kubectl apply -f - << END
apiVersion: v1
kind: Pod
metadata: { name: web, labels: { app: web } }
spec:
  volumes: [{ name: files, hostPath: { path: /mounted } }]
  containers: [{ name: web, image: "$1", command: [httpd, -f, -h, /files], volumeMounts: [{ name: files, mountPath: /files }] }]
---
apiVersion: v1
kind: Pod
metadata: { name: client }
spec: { nodeName: dual-control-plane, containers: [{ name: client, image: "lockstep.local/shell:1", command: [sleep, 1d] }] }
---
apiVersion: v1
kind: Service
metadata: { name: web }
spec: { type: NodePort, ipFamilyPolicy: RequireDualStack, selector: { app: web }, ports: [{ port: 80, nodePort: 30080 }] }
END
kubectl wait pods --all --for condition=Ready
sleep 2
for place in web "[$(field pod/web '.status.podIPs[1].ip')]" "[$(field service/web '.spec.clusterIPs[1]')]"; do
    busybox timeout 5 busybox wget -qO- "$place/shelves.yaml" | cmp - crds/shelves.yaml
    kubectl exec client -- timeout 5 wget -qO- "$place/shelves.yaml" | cmp - crds/shelves.yaml
done
busybox timeout 5 busybox wget -qO- localhost:8080/shelves.yaml | cmp - crds/shelves.yaml

# As under kind, nobody can write to a `readOnly` mount, before or after a power loss.
is_refused() { ! "$@" 2> /tmp/error && grep 'Read-only file system' /tmp/error; }
on_worker() { /run/lockstep/exec dual-worker "$@"; }
is_refused kubectl exec web -- touch /files/new
is_refused on_worker touch /mounted/shelves.yaml
echo 'restart = "dual-worker"' > /run/lockstep/fault
sleep 5
is_refused on_worker rm /mounted/shelves.yaml
