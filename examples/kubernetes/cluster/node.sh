#!/bin/sh
# One machine of a kubeadm cluster, with every timer at its default. The first member named control* makes the cluster,
# and the others join it, also in place of themselves after a `wipe`. PROXY_MODE may be `nftables`, KUBERNETES_VERSION may
# name a folder of /versions, and ZONE labels the node.
set -eu
# shellcheck source=examples/kubernetes/cluster/common.sh
. /cluster/common.sh
# shellcheck source=examples/kubernetes/cluster/releases.sh
. /cluster/releases.sh
version=$(release)
PATH=$(path_of "$version")
me=$(hostname)
address=$(members "$me\$" | cut -d ' ' -f 1)
controls=$(members control | cut -d ' ' -f 2)
certificate_key=$(printf %064d 1)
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
    PATH=$(path_of "$(release)") kubelet ${ZONE:+--node-labels topology.kubernetes.io/zone=$ZONE} \
        --bootstrap-kubeconfig /etc/kubernetes/bootstrap-kubelet.conf --kubeconfig /etc/kubernetes/kubelet.conf \
        --config /var/lib/kubelet/config.yaml $KUBELET_KUBEADM_ARGS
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
    sed "s/PROXY_MODE/${PROXY_MODE:-iptables}/; s/VERSION/$version/" /cluster/kubeadm.yaml > /tmp/kubeadm.yaml
    kubeadm init --config /tmp/kubeadm.yaml --upload-certs
    sed "s/MEMBERS/$(members . | awk '{ printf "%s\\n        ", $0 }')/" /cluster/addons.yaml |
        kubectl apply --server-side --force-conflicts --filename -
}

# Prints another control plane that is up, if there is one.
find_control_plane() {
    for other in $controls; do
        [ "$other" != "$me" ] && busybox nc -w 1 "$other" 6443 -e true 2> /dev/null && echo "$other" && break
    done || :
}

# The cluster must forget the machine that had this name, and its member of etcd.
forget_predecessor() {
    until kubectl delete node "$me" --ignore-not-found --request-timeout 10s; do sleep 1; done
    case $me in control*) ;; *) return ;; esac
    # shellcheck disable=SC2086
    kubeadm join phase control-plane-prepare download-certs api:6443 $secrets --control-plane --certificate-key "$certificate_key"
    kubeadm init phase certs etcd-healthcheck-client --kubernetes-version "$version"
    pki=/etc/kubernetes/pki/etcd
    set -- etcdctl --endpoints "https://$1:2379" --cacert $pki/ca.crt --cert $pki/healthcheck-client.crt --key $pki/healthcheck-client.key
    "$@" member list | grep "//$address:" | cut -d , -f 1 | xargs --no-run-if-empty "$@" member remove
}

# Gives claims some folders of this machine's disk.
offer_volumes() {
    for index in 0 1 2 3 4 5 6 7; do
        install -d -m 777 /var/lib/volumes/$index
        sed "s/NODE/$me/g; s/INDEX/$index/g" /cluster/volume.yaml
    done | kubectl apply --server-side --filename - > /dev/null
}

[ -e /var/lib/joined ] || survivor=$(find_control_plane)
echo 1 > /proc/sys/net/ipv4/ip_forward
mkdir -p /etc/cni/net.d /var/lib/cni /etc/kubernetes/manifests /etc/kubernetes/pki
# containerd does not flush its notes here. If a power loss leaves one empty, it can never stop that pod.
mount -t tmpfs tmpfs /var/lib/cni
sed "s/SUBNET/10.244.${address##*.}.0/" /cluster/pods.conflist > /etc/cni/net.d/pods.conflist
supervise containerd --config /cluster/containerd.toml --log-level warn
until [ -S /run/containerd/containerd.sock ]; do sleep 0.1; done
supervise run_kubelet

if [ ! -e /var/lib/joined ]; then
    adopt_release $installed
    [ "$version" = $installed ] || adopt_release "$version"
    import_images /images/*.tar
    [ -z "$survivor" ] || forget_predecessor "$survivor"
    # shellcheck disable=SC2086
    case $me in
    control*)
        echo 'example,admin,admin,system:masters' > /etc/kubernetes/pki/tokens.csv
        # etcd takes one new member at a time.
        previous=${survivor:-$(echo "$controls" | sed "/^$me\$/,\$d" | tail -n 1)}
        if [ -z "$previous" ]; then
            make_cluster
        else
            await_control_plane "$previous"
            hide_learner
            kubeadm join api:6443 $secrets --control-plane --certificate-key "$certificate_key" --patches /cluster/patches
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
