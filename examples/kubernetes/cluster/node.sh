#!/bin/sh
# One machine of a kubeadm cluster, with every timer at its default. The first member named control* makes the cluster,
# and the others join it. PROXY_MODE may be `nftables`.
set -eu
# shellcheck source=examples/kubernetes/cluster/common.sh
. /cluster/common.sh
me=$(hostname)
address=$(members "$me\$" | cut -d ' ' -f 1)
controls=$(members control | cut -d ' ' -f 2)
secrets="--token sample.0123456789abcdef --discovery-token-unsafe-skip-ca-verification"

# As systemd would.
supervise() {
    while :; do
        "$@" || :
        sleep 1
    done &
}

run_kubelet() {
    [ -e /var/lib/kubelet/config.yaml ] && [ -e /var/lib/kubelet/kubeadm-flags.env ] || return
    # shellcheck source=/dev/null
    . /var/lib/kubelet/kubeadm-flags.env
    # shellcheck disable=SC2086
    kubelet --bootstrap-kubeconfig /etc/kubernetes/bootstrap-kubelet.conf --kubeconfig /etc/kubernetes/kubelet.conf \
        --config /var/lib/kubelet/config.yaml $KUBELET_KUBEADM_ARGS
}

import_images() {
    for image in "$@"; do
        [ ! -e "$image" ] || ctr --namespace k8s.io images import "$image" > /dev/null
    done
}

# The cluster's own images come unpacked, as in kind. containerd does not miss a layer of which it has a snapshot.
adopt_images() {
    known=$(ctr --namespace k8s.io snapshots list)
    for layer in "$programs/$1"/unpacked/*/; do
        name=sha256:$(basename "$layer") draft=$(date +%s%N)
        case $known in *"$name"*) continue ;; esac
        install -d -m 1777 "$layer/tmp"
        folder=$(ctr --namespace k8s.io snapshots prepare --target /mnt "$draft" | grep -o '/var/lib/[^ ]*')
        rmdir "$folder"
        ln -s "$layer" "$folder"
        ctr --namespace k8s.io snapshots commit "$name" "$draft"
    done
    import_images "$programs/$1/unpacked/manifests.tar"
}

await_control_plane() {
    until busybox nc "$1" 6443 -e true 2> /dev/null; do sleep 1; done
}

has_vote() {
    busybox wget -qO /dev/null 127.0.0.1:2381/health &&
        busybox wget -qO- 127.0.0.1:2381/metrics | grep -qx 'etcd_server_is_learner 0'
} 2> /dev/null

# kubeadm 1.34.3 asks whichever etcd connects first whether to promote its own. That is often its own, which refuses while it is
# a learner: https://github.com/kubernetes/kubeadm/issues/3287
hide_learner() {
    set -- OUTPUT --protocol tcp --destination "$address" --dport 2379 --jump REJECT
    iptables --insert "$@"
    {
        until has_vote; do sleep 1; done
        iptables --delete "$@"
    } &
}

make_cluster() {
    sed "s/PROXY_MODE/${PROXY_MODE:-iptables}/" /cluster/kubeadm.yaml > /tmp/kubeadm.yaml
    kubeadm init --config /tmp/kubeadm.yaml --upload-certs
    sed "s/MEMBERS/$(members . | awk '{ printf "%s\\n        ", $0 }')/" /cluster/addons.yaml |
        kubectl apply --server-side --force-conflicts --filename -
}

# Gives claims some folders of this machine's disk.
offer_volumes() {
    for index in 0 1 2 3 4 5 6 7; do
        install -d -m 777 /var/lib/volumes/$index
        sed "s/NODE/$me/g; s/INDEX/$index/g" /cluster/volume.yaml
    done | kubectl apply --server-side --filename - > /dev/null
}

echo 1 > /proc/sys/net/ipv4/ip_forward
mkdir -p /etc/cni/net.d /var/lib/cni /etc/kubernetes/manifests /etc/kubernetes/pki
# containerd does not flush its notes here. If a power loss leaves one empty, it can never stop that pod.
mount -t tmpfs tmpfs /var/lib/cni
sed "s/SUBNET/10.244.${address##*.}.0/" /cluster/pods.conflist > /etc/cni/net.d/pods.conflist
supervise containerd --config /cluster/containerd.toml --log-level warn
until [ -S /run/containerd/containerd.sock ]; do sleep 0.1; done
supervise run_kubelet

if [ ! -e /var/lib/joined ]; then
    adopt_images images
    import_images /images/*.tar
    # shellcheck disable=SC2086
    case $me in
    control*)
        adopt_images control
        echo 'example,admin,admin,system:masters' > /etc/kubernetes/pki/tokens.csv
        # etcd takes one new member at a time.
        previous=$(echo "$controls" | sed "/^$me\$/,\$d" | tail -n 1)
        if [ -z "$previous" ]; then
            make_cluster
        else
            await_control_plane "$previous"
            hide_learner
            kubeadm join api:6443 $secrets --control-plane --certificate-key "$(printf %064d 1)" --patches /cluster/patches
            # Both name servers began on the first machine. kubeadm's manual has them spread out so.
            kubectl rollout restart --namespace kube-system deployment/coredns
        fi
        ;;
    *)
        kubeadm join api:6443 $secrets
        offer_volumes
        ;;
    esac
    # Neither containerd nor kubeadm flushes what it has written.
    touch /var/lib/joined
    sync
fi
wait
