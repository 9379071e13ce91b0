#!/bin/sh
# shellcheck disable=SC2016
# usage: hit-pods.sh SELECTOR ACTION [FLAG OF KUBECTL...]
# Aims a fault at the running pods that have some labels, from a driver of an episode with `guest_faults`. It prints their names,
# and fails if there is none. MOST=1 hits only one, which the seed chooses. ACTION is one of:
#   KILL, TERM, STOP, CONT or another signal   for every process of their containers
#   isolate, rejoin                            drops all their packets, and ends that
#   kill, restart, reboot, wipe and the like   that fault, for their nodes
set -eu
selector=${1:?name some labels, such as app=shop} action=${2:?name an action, such as KILL or isolate}
shift 2

# Prints the tasks of a pod's containers of one kind, each with its process id.
tasks() {
    ids=$(on_node ctr --namespace k8s.io containers list --quiet "labels.\"io.kubernetes.pod.uid\"==$uid,labels.\"io.cri-containerd.kind\"==$1")
    on_node ctr --namespace k8s.io tasks list | grep -F "${ids:?the pod $pod has no containers on $node}" | grep RUNNING
}

on_node() {
    /run/lockstep/exec "$node" env PATH="$PATH" "$@" < /dev/null
}

set_policy() {
    [ "$has_nodes_network" != true ] || { echo "$pod has its node's network: cut its port with a partition" >&2 && exit 1; }
    sandbox=$(tasks sandbox)
    for chain in INPUT OUTPUT; do
        on_node nsenter --net --target "$(echo "$sandbox" | awk '{ print $2 }')" sh -ec \
            "iptables --flush $chain; [ $1 = ACCEPT ] || iptables --append $chain ! --source 127.0.0.0/8 --jump DROP"
    done
}

# The runtime knows a static pod by the digest of its file.
fields='{{range .items}}{{.metadata.name}} {{.spec.nodeName}} {{$uid := .metadata.uid}}{{range $key, $value := .metadata.annotations}}'
fields=$fields'{{if eq $key "kubernetes.io/config.hash"}}{{$uid = $value}}{{end}}{{end}}{{$uid}} {{.spec.hostNetwork}}{{"\n"}}{{end}}'
pods=$(kubectl get pods "$@" --selector "$selector" --field-selector status.phase=Running --output "go-template=$fields")
[ -n "$pods" ] || { echo "no running pod has the labels $selector" >&2 && exit 1; }
hit=
echo "$pods" | shuf ${MOST:+--head-count "$MOST"} | while read -r pod node uid has_nodes_network; do
    case $action in
    isolate) set_policy DROP ;;
    rejoin) set_policy ACCEPT ;;
    [[:upper:]]*)
        running=$(tasks container)
        for task in $(echo "$running" | cut -d ' ' -f 1); do
            on_node ctr --namespace k8s.io tasks kill --all --signal "SIG${action#SIG}" "$task"
        done
        ;;
    *)
        case "$hit " in *" $node "*) ;; *) echo "$action = \"$node\"" > /run/lockstep/fault ;; esac
        hit="$hit $node"
        ;;
    esac
    echo "$pod"
done
