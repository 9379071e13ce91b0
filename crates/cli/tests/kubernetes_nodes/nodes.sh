#!/bin/bash
# A late node, a system image, a mirror, and an upgrade.
set -eux
field() { kubectl get "$1" -o "jsonpath={$2}"; }
server_version() { kubectl get --raw /version | jq -r .gitVersion; }
[ "$(field nodes '.items[*].metadata.name')" = kind-control-plane ]
kubectl wait node/kind-worker --for create --timeout 2m

for name in listed unlisted; do
    kubectl run $name --image localhost:5001/$name:1 --labels app=web --command -- busybox httpd -f -h /bin
done
kubectl expose pod/listed --name web --port 80
kubectl wait pods --all --for condition=Ready --timeout 2m
/run/lockstep/exec kind-worker ps | grep 'busybox sleep 12345678'

[ "$(server_version)" = v1.33.4 ]
/run/lockstep/exec kind-worker /lockstep/upgrade 1.32.0 && exit 1
# kubeadm has not flushed the API server's new manifest, which the power loss leaves empty.
/run/lockstep/exec kind-control-plane /lockstep/upgrade 1.34.3 &
until /run/lockstep/exec kind-control-plane grep -qs v1.34.3 /etc/kubernetes/manifests/kube-apiserver.yaml; do sleep 1; done
sleep 5
echo 'restart = "kind-control-plane", lose_unsynced = true' > /run/lockstep/fault
wait $! && exit 1
timeout 2m sh -c 'until kubectl get --raw /readyz; do sleep 1; done'
kubectl wait nodes --all --for condition=Ready --timeout 2m
for node in kind-control-plane kind-worker; do
    [ "$(field node/$node .status.nodeInfo.kubeletVersion)" = v1.33.4 ]
    /run/lockstep/exec $node /lockstep/upgrade 1.34.3
    kubectl wait node/$node --for 'jsonpath={.status.nodeInfo.kubeletVersion}=v1.34.3' --timeout 2m
done
[ "$(server_version)" = v1.34.3 ]
kubectl rollout status --namespace kube-system daemonset/kube-proxy --timeout 2m
[ "$(kubectl exec --namespace kube-system daemonset/kube-proxy -- kube-proxy --version)" = "Kubernetes v1.34.3" ]
kubectl rollout status --namespace kube-system deployment/coredns --timeout 2m
curl --silent --fail --retry 20 --retry-all-errors --max-time 3 --head http://web/busybox

# Clusters that users set up themselves often have the plugin `bridge`, which the table's does without.
/run/lockstep/exec kind-worker sh -exc '
ip netns add own
CNI_COMMAND=ADD CNI_CONTAINERID=own CNI_NETNS=/run/netns/own CNI_IFNAME=eth0 CNI_PATH=/opt/cni/bin /opt/cni/bin/bridge
nsenter --net=/run/netns/own nc -w 2 10.99.0.1 10250 -e true' << END
{ "cniVersion": "1.0.0", "name": "own", "type": "bridge", "isDefaultGateway": true, "hairpinMode": true,
  "ipam": { "type": "host-local", "subnet": "10.99.0.0/24" } }
END
