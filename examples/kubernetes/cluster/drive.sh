#!/bin/sh
# usage: drive.sh COMMAND...
# Waits until the cluster is ready, and then runs a command that has kubectl, helm and routes to the pods.
# It does not wait for machines whose names match LATE.
set -eu
# shellcheck source=examples/kubernetes/cluster/common.sh
. /cluster/common.sh

# Each machine's kube-proxy and two name servers.
wanted=$(($(members 'control|node' | grep -cvE " (${LATE:- })") + 2))
ready() {
    kubectl get pods --namespace kube-system --selector k8s-app --no-headers 2> /dev/null | grep -c ' 1/1 '
}
until busybox nc api 6443 -e true 2> /dev/null && [ "$(ready)" -ge $wanted ]; do sleep 3; done
kubectl wait nodes --all --for condition=Ready --timeout 5m > /dev/null
[ -z "$(members 'registry$')" ] || until busybox nc -w 1 registry 5000 -e true 2> /dev/null; do sleep 0.5; done
PYTHONPATH=/run/lockstep${PYTHONPATH:+:$PYTHONPATH} exec "$@"
