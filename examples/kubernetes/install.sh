#!/bin/sh
# Puts the Kubernetes 1.34 control plane from conda-forge in /usr/local/bin, where guests find it.
# Needs root and micromamba.
set -eu
command -v kube-apiserver > /dev/null && exit 0
prefix=$(mktemp -d)
trap 'rm -rf "$prefix"' EXIT
micromamba create --yes --quiet --prefix "$prefix/env" --channel conda-forge kubernetes-server=1.34
for program in kube-controller-manager kube-scheduler kube-apiserver; do
    install "$prefix/env/bin/$program" /usr/local/bin/
done
