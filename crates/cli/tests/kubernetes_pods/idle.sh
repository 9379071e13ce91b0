#!/bin/bash
# Faults for pods that do nothing, and ends of faults that must leave things as they were.
set -eux
index=apps.kubernetes.io/pod-index
ask() { echo "pods = { labels = '$index=0', $1 }${2:+, $2}" > /run/lockstep/fault; }
soon() { for _ in $(seq 90); do "$@" && return; sleep 1; done; false; }
not() { ! "$@"; }
field() { kubectl get "$1" --output "jsonpath={$2}"; }
is() { [ "$(field "$1" "$2")" = "$3" ]; }
ready() { is pod/db-0 '.status.containerStatuses[0].ready' true; }
rules() { /run/lockstep/exec kind-worker nft list tables | grep lockstep_fault; }
apart="action = 'partition', peers = '$index=1'"

case $(cat /run/lockstep/branch) in
quiet)
    ask "$apart"
    soon rules
    kubectl exec db-2 -- wget -qO- "http://$(field pod/db-0 .status.podIP):8080"
    ask "$apart" 'remove = true'
    soon not rules
    ;;
unended)
    ask "$apart"
    soon rules
    ;;
twice)
    ask "action = 'freeze'"
    soon not ready
    ask "action = 'freeze'" 'seed = 1'
    ;;
booted*)
    # The API server still has the addresses from before the boot.
    echo 'restart = "kind-worker"' > /run/lockstep/fault
    sleep 0.1
    /run/lockstep/exec kind-worker sh -c 'until test -e /run/containerd/containerd.sock; do sleep 0.01; done'
    line="labels = '$index=0'"
    if grep -q peer /run/lockstep/branch; then line="labels = 'k8s-app=kube-dns', peers = 'app=db'"; fi
    echo "pods = { action = 'partition', $line }" > /run/lockstep/fault
    ;;
restores)
    uid=$(field pod/db-0 .metadata.uid)
    ask "action = 'link', latency = '10ms'"
    sleep 5
    ask "action = 'freeze'"
    soon not ready
    kubectl delete pod/db-0
    ask "action = 'link', latency = '10ms'" 'remove = true'
    ask "action = 'freeze'" 'remove = true'
    soon ready
    not is pod/db-0 .metadata.uid "$uid"
    kubectl delete poddisruptionbudget/db
    kubectl cordon kind-worker
    ask "action = 'drain'"
    for pod in db-0 db-1 db-2; do soon is "pod/$pod" .status.phase Pending; done
    ask "action = 'drain'" 'remove = true'
    sleep 10
    is node/kind-worker .spec.unschedulable true
    ;;
esac
sleep 5
