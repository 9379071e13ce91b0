#!/bin/sh
# Passes if, within five minutes of its branch's power loss, the cluster does again all that it did before.
set -eu
sleep "$(sed 's/.*-//' /run/lockstep/branch)" 1
deadline=$(($(date +%s) + 300))

soon() {
    until "$@"; do
        [ "$(date +%s)" -lt "$deadline" ] || { echo "never: $*"; kubectl get pods --all-namespaces --output wide; exit 1; }
        sleep 3
    done
}

serves() {
    kubectl exec "$1" -- busybox timeout 3 busybox wget -q -O - http://shop.default.svc.cluster.local | grep stocked &&
        curl --silent --max-time 2 "http://$(kubectl get pod "$1" --output 'jsonpath={.status.podIP}')" | grep stocked
}

for pod in shop-0 shop-1 shop-2; do soon serves "$pod"; done
# That takes the controller manager, the scheduler and every kubelet.
soon kubectl delete pods --selector app=shop --timeout 1m
for pod in shop-0 shop-1 shop-2; do soon serves "$pod"; done
soon kubectl wait nodes --all --for condition=Ready
soon kubectl wait pods --all --all-namespaces --for condition=Ready
