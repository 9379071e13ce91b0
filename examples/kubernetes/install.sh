#!/bin/sh
# Installs kubeadm 1.34, all that it starts, and Helm under /usr/local, where guests find them.
# It only unpacks the servers' packages, so no service starts on this machine. Needs Debian 12, root and micromamba.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
programs=/usr/local/lib/kubernetes
version=1.34.3
cmp -s "$here/install.sh" $programs/install.sh && command -v kube-apiserver > /dev/null && exit 0
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

export DEBIAN_FRONTEND=noninteractive
apt-get -qq update
apt-get -qq -o DPkg::Lock::Timeout=300 install --yes --no-upgrade --no-install-recommends \
    docker-registry etcd-client iproute2 iptables libseccomp2 mount netbase nftables openssl python3 redis-tools skopeo
apt-get -qq download busybox-static containerd containernetworking-plugins etcd-server runc \
    haproxy liblua5.3-0 libopentracing-c-wrapper0 libopentracing1
for package in *.deb; do
    dpkg-deb --extract "$package" debian
done
micromamba create --yes --quiet --prefix "$work/conda" --channel conda-forge \
    kubernetes-server=$version kubernetes-node=$version kubernetes-client=$version kubernetes-helm coredns

for program in debian/usr/bin/etcd conda/bin/kube-apiserver conda/bin/kube-controller-manager \
    conda/bin/kube-scheduler conda/bin/kubectl; do
    command -v "${program##*/}" > /dev/null || install $program /usr/local/bin/
done
# These stay off this machine's PATH.
install -D -t $programs/bin conda/bin/kubeadm conda/bin/kubelet conda/bin/helm debian/bin/busybox debian/usr/sbin/haproxy \
    debian/usr/sbin/runc debian/usr/bin/containerd debian/usr/bin/containerd-shim-runc-v2 debian/usr/bin/ctr
install -D -t $programs/lib debian/usr/lib/x86_64-linux-gnu/liblua5.3.so.0 debian/usr/lib/x86_64-linux-gnu/libopentracing*.so.?
for plugin in bridge host-local loopback portmap; do
    install -D -t $programs/cni debian/usr/lib/cni/$plugin
done

# No registry can be reached, so the images are made here, under the names that kubeadm asks for.
image() {
    file=$programs/$1.tar
    shift
    "$here/make-image.sh" "$@" > image.tar
    install -D -m 644 image.tar "$file"
}
mkdir empty
for part in kube-apiserver kube-controller-manager kube-scheduler; do
    image control/$part images.local/$part:v$version empty null conda/bin/$part
done
image control/etcd images.local/etcd:3.4.23-0 empty null debian/usr/bin/etcd

install -D -t shell/bin debian/bin/busybox
for applet in $(debian/bin/busybox --list); do
    [ -e "shell/bin/$applet" ] || ln -s busybox "shell/bin/$applet"
done
install -d -m 1777 shell/tmp
image images/pause images.local/pause:3.10.1 shell '["sleep", "2147483647"]'
image images/busybox busybox:local shell '["sh"]'
# kubeadm gives CoreDNS only arguments, so the rest of its command is an entry point.
image images/coredns images.local/coredns:v1.12.1 empty 'null, "Entrypoint": ["coredns"]' conda/bin/coredns

cp -a shell proxy
install -D -t proxy/usr/local/bin conda/bin/kube-proxy
install -D -t proxy/usr/lib/x86_64-linux-gnu/xtables /usr/lib/x86_64-linux-gnu/xtables/*
install -D -t proxy/usr/lib/x86_64-linux-gnu /usr/lib/x86_64-linux-gnu/libm.so.6
install -D -t proxy/etc /etc/protocols
for name in iptables iptables-save iptables-restore ip6tables ip6tables-save ip6tables-restore; do
    ln -s xtables-nft-multi proxy/bin/$name
done
image images/kube-proxy images.local/kube-proxy:v$version proxy null /usr/sbin/nft /usr/sbin/xtables-nft-multi

"$here/unpack-images.sh" $programs/images
"$here/unpack-images.sh" $programs/control

# For the hunt. The server is this program under another name.
cp /usr/bin/redis-check-rdb redis-server
image redis redis:local shell '["redis-server"]' ./redis-server

# The next run does nothing, unless this script has changed.
install -m 644 "$here/install.sh" $programs/
