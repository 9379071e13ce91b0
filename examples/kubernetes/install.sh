#!/bin/sh
# Installs a control plane's programs in /usr/local/bin, for eviction.toml and failover.toml, and kubectl, for test_cluster.py.
# The other examples need none of them. It starts no service. Needs Debian 12, root and micromamba.
set -eu
lacking=
for program in etcd kube-apiserver kube-controller-manager kube-scheduler kubectl; do
    command -v $program > /dev/null || lacking="$lacking $program"
done
[ -n "$lacking" ] || exit 0
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

apt-get -qq update
apt-get -qq download etcd-server
dpkg-deb --extract etcd-server*.deb debian
micromamba create --yes --quiet --prefix "$work/conda" --channel conda-forge kubernetes-server=1.34.3 kubernetes-client=1.34.3
cp debian/usr/bin/etcd conda/bin
for program in $lacking; do
    install "conda/bin/$program" /usr/local/bin/
done
