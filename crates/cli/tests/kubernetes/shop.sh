#!/bin/bash
# What a cluster has by default, as seen by a test of an installed chart.
set -eux
get() { busybox timeout 5 busybox wget -qO- "$1"; }
field() { kubectl get "$1" -o "jsonpath={$2}"; }
[ "$(kubectl config current-context)" = kind-kind ]
kubectl get configmap seed
[ "$(field statefulset/manual .status.readyReplicas) $(field daemonset/manual .status.numberReady)" = "1 2" ]
kubectl delete --filename manual.yaml --cascade=foreground
kubectl config set-context --current --namespace shop
kubectl get shelves/shop
[ "$(field configmap/list .data.second)" = b ]
kubectl get events | grep ErrImage && exit 1

sleep 2
for place in "$(field pod/shop-0 .status.podIP)" shop.shop shop.shop.svc.cluster.local "$(field service/shop '.status.loadBalancer.ingress[0].ip')"; do
    [ "$(get "$place")" = "hello, world" ]
done
[ "$(kubectl exec shop-0 -- wget -qO- outside/hostname)" = outside ]
kubectl exec shop-0 -- nslookup nowhere.example | grep NXDOMAIN

# The images were pulled seconds ago, and must outlast this.
node=$(field pod/shop-0 .spec.nodeName) volume=$(field pvc/data-shop-0 .spec.volumeName)
echo "restart = '$node', lose_unsynced = true" > /run/lockstep/fault
kubectl wait pod/shop-0 --for 'jsonpath={.status.containerStatuses[0].restartCount}=1' --timeout 2m
kubectl wait pod/shop-0 --for condition=Ready

kubectl patch pvc/data-shop-0 --patch '{"spec": {"resources": {"requests": {"storage": "1Gi"}}}}'
kubectl wait pvc/data-shop-0 --for 'jsonpath={.status.capacity.storage}=1Gi'
/run/lockstep/exec "$node" test -e "/var/local-path-provisioner/$volume/index.html"
helm uninstall shop --wait
kubectl delete pvc/data-shop-0
kubectl wait "pv/$volume" --for delete
/run/lockstep/exec "$node" test ! -e "/var/local-path-provisioner/$volume"

kubectl run lost --image registry.example/acme/lost:dev
kubectl wait pod/lost --for 'jsonpath={.status.containerStatuses[0].state.waiting.reason}=ErrImagePull'
