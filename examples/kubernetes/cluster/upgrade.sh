#!/bin/sh
# usage: upgrade.sh VERSION
# Takes this machine to another release, as kubeadm's manual does. A driver runs it with /run/lockstep/exec, control planes first.
# It may be run again after a fault has cut it short.
set -eu
# shellcheck source=examples/kubernetes/cluster/common.sh
. /cluster/common.sh
# shellcheck source=examples/kubernetes/cluster/releases.sh
. /cluster/releases.sh

adopt_release "$1"
PATH=$(path_of "$1")
if [ -e /etc/kubernetes/manifests/etcd.yaml ] &&
    ! kubectl get configmap kubeadm-config --namespace kube-system --output yaml | grep -q "kubernetesVersion: v$1\$"; then
    # That check runs /pause, which this cluster's image of that name lacks.
    kubeadm upgrade apply "v$1" --yes --etcd-upgrade=false --ignore-preflight-errors CreateJob
else
    kubeadm upgrade node --etcd-upgrade=false
fi
echo "$1" > /var/lib/release
sync
busybox killall kubelet
