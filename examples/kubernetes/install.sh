#!/bin/sh
# Installs Kubernetes 1.34, containerd, runc and two small images under /usr/local, where guests find them.
# It only unpacks packages, so no service starts on this machine. Needs Debian 12, root and micromamba.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
nodes=/usr/local/lib/kubernetes
[ -e $nodes/busybox.tar ] && command -v kube-apiserver > /dev/null && exit 0
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

export DEBIAN_FRONTEND=noninteractive
apt-get -qq update
apt-get -qq -o DPkg::Lock::Timeout=300 install --yes --no-upgrade --no-install-recommends \
    iproute2 libseccomp2 mount openssl python3
apt-get -qq download busybox-static containerd containernetworking-plugins etcd-server runc
for package in *.deb; do
    dpkg-deb --extract "$package" debian
done
micromamba create --yes --quiet --prefix "$work/conda" --channel conda-forge \
    kubernetes-server=1.34 kubernetes-node=1.34 kubernetes-client=1.34

for program in debian/usr/bin/etcd conda/bin/kube-apiserver conda/bin/kube-controller-manager \
    conda/bin/kube-scheduler conda/bin/kubectl; do
    command -v "${program##*/}" > /dev/null || install $program /usr/local/bin/
done
# These stay off this machine's PATH.
install -D -t $nodes/bin conda/bin/kubelet debian/usr/sbin/runc \
    debian/usr/bin/containerd debian/usr/bin/containerd-shim-runc-v2 debian/usr/bin/ctr
for plugin in bridge host-local loopback ptp; do
    install -D -t $nodes/cni debian/usr/lib/cni/$plugin
done

install -D -t root/bin debian/bin/busybox
ln -s busybox root/bin/sleep
"$here/make-image.sh" pause:local root '["sleep", "2147483647"]' > $nodes/pause.tar
for applet in $(debian/bin/busybox --list); do
    [ -e "root/bin/$applet" ] || ln -s busybox "root/bin/$applet"
done
install -d -m 1777 root/tmp
"$here/make-image.sh" busybox:local root '["sh"]' > busybox.tar
install -m 644 busybox.tar $nodes/
