#!/bin/sh
# Installs etcd 3.4.16 from conda-forge, under a name of its own. Needs root and micromamba.
set -eu
command -v etcd-3.4.16 > /dev/null && exit 0
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
micromamba create --yes --quiet --prefix "$work/conda" --channel conda-forge etcd=3.4.16
install "$work/conda/bin/etcd" /usr/local/bin/etcd-3.4.16
