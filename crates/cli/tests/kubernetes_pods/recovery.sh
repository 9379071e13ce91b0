#!/bin/bash
# Once a fault has ended, a node returns to what the cluster asks of it.
set -eux
fault() { echo "$1" > /run/lockstep/fault; }
on() { /run/lockstep/exec kind-worker "$@"; }
soon() { for _ in $(seq 120); do "$@" && return; sleep 1; done; false; }
app() { kubectl run app --image example.test/app:1 "$@" -- busybox sleep 9999; }
is_whole() { [ "$(kubectl exec app -- busybox find /data -type f -size 100000c | wc -l)" = 1200 ]; }
answers() { curl --silent --max-time 2 --output /dev/null "$1"; }
has_no_rules() { local tables; tables=$(on nft list tables) && ! grep lockstep_policy <<< "$tables"; }
db_answers() { answers "$(kubectl get pod/db-0 --output 'jsonpath={.status.podIP}'):8080"; }

case $(cat /run/lockstep/branch) in
unpacking)
    app --image-pull-policy Never
    on timeout 60 sh -c 'until test -e /var/lib/containerd/*overlayfs/snapshots/*/fs/data/4-100; do sleep 0.005; done'
    fault 'restart = "kind-worker", lose_unsynced = true'
    soon is_whole
    ;;
downloading)
    app
    on timeout 60 sh -c 'until [ $(find /var/lib/containerd/*content/blobs -size +20M | wc -l) = 4 ]; do sleep 0.002; done'
    fault 'restart = "kind-worker", lose_unsynced = true'
    soon is_whole
    ;;
policy)
    kubectl create --filename - << END
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: none }
spec: { podSelector: {} }
END
    soon eval '! db_answers'
    fault 'crash = "kind-worker"'
    kubectl delete networkpolicy/none
    sleep 5
    fault 'relaunch = "kind-worker"'
    soon has_no_rules
    soon db_answers
    ;;
wipe)
    # The disk is full both as the first boot begins, and in its midst.
    fault 'disk = { member = "kind-worker", full = true }'
    fault 'wipe = "kind-worker"'
    sleep 10
    fault 'disk = { member = "kind-worker" }'
    on timeout 60 sh -c 'until test -e /run/containerd/containerd.sock; do sleep 0.005; done'
    fault 'disk = { member = "kind-worker", full = true }'
    sleep 10
    fault 'disk = { member = "kind-worker" }'
    soon kubectl exec db-0 -- true
    [ "$(kubectl exec db-0 -- stat -c %a /data)" = 777 ]
    ;;
read-only)
    fault 'disk = { member = "kind-worker", read_only = true }'
    fault 'restart = "kind-worker"'
    sleep 15
    fault 'disk = { member = "kind-worker" }'
    soon kubectl exec db-0 -- true
    ;;
pressure)
    # The kubelet spares images for two minutes. It deletes them before it evicts a pod.
    sleep 100
    fault 'disk = { member = "kind-worker", full = true }'
    soon eval 'kubectl get events | grep Evicted'
    fault 'disk = { member = "kind-worker" }'
    on ctr --namespace k8s.io images list --quiet | grep /coredns:
    ;;
plain)
    [ "$(kubectl exec db-0 -- sh -c 'ulimit -n')" = 1048576 ]
    containerd=$(on busybox pidof containerd)
    for process in "$containerd" "$(on cut -d ' ' -f 4 "/proc/$containerd/stat")"; do
        [ "$(on cat "/proc/$process/oom_score_adj")" = -999 ]
    done
    app --image-pull-policy Never --overrides '{ "spec": { "hostNetwork": true } }'
    soon is_whole

    # Six pods are being deleted, beside their replacements.
    kubectl create deployment web --image lockstep.local/shell:1 --replicas 3 -- httpd -f
    for _ in 1 2; do
        kubectl rollout status deployment/web
        kubectl delete pods --selector app=web --wait=false
        sleep 1
    done
    kubectl rollout status deployment/web
    fault 'pods = { action = "partition", labels = "app=web", pick = "minority" }'
    sleep 3
    addresses=$(kubectl get pods --selector app=web --output 'jsonpath={..podIP}')
    [ "$(for address in $addresses; do answers "$address" || echo silent; done)" = silent ]
    sleep 5
    ;;
esac
