#!/bin/sh
# usage: node.sh INDEX ptp|bridge
# A real node: containerd, the images in /images, and the kubelet, with every timer at its default.
set -eu
nodes=/usr/local/lib/kubernetes
PATH=$nodes/bin:$PATH

sh /app/routes.sh
mkdir -p /etc/cni/net.d /var/lib/cni
# containerd does not flush its notes here. If a power loss leaves one empty, it can never stop that pod.
mount -t tmpfs tmpfs /var/lib/cni
cat > /etc/cni/net.d/pods.conf << END
{"cniVersion": "1.0.0", "name": "pods", "type": "$2", "isGateway": true,
 "ipam": {"type": "host-local", "subnet": "10.244.$1.0/24", "routes": [{"dst": "0.0.0.0/0"}]}}
END

containerd --config /app/containerd.toml &
until [ -S /run/containerd/containerd.sock ]; do sleep 0.1; done
for image in "$nodes/pause.tar" /images/*.tar; do
    [ ! -e "$image" ] || ctr --namespace k8s.io images import "$image"
done
# Nor does it flush the files that it unpacks.
sync
exec kubelet --config /app/kubelet.yaml --kubeconfig /app/kubeconfig.yaml
