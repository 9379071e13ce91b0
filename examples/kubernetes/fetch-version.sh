#!/bin/sh
# usage: fetch-version.sh VERSION FOLDER
# Puts another release of Kubernetes in a folder, which machines take as /versions/VERSION. Needs install.sh and micromamba, and no root.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
version=${1:?name a version such as 1.33.4} folder=${2:?name a folder}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
micromamba create --yes --quiet --prefix "$work/conda" --channel conda-forge \
    kubernetes-server="$version" kubernetes-node="$version"

install -D -t "$folder/bin" "$work/conda/bin/kubeadm" "$work/conda/bin/kubelet"
mkdir -p "$work/empty" "$work/proxy" "$folder/control" "$folder/images"
for part in kube-apiserver kube-controller-manager kube-scheduler; do
    "$here/make-image.sh" "images.local/$part:v$version" "$work/empty" null "$work/conda/bin/$part" > "$folder/control/$part.tar"
done
tar -xOf /usr/local/lib/kubernetes/images/kube-proxy.tar layer.tar | tar -xC "$work/proxy"
install -t "$work/proxy/usr/local/bin" "$work/conda/bin/kube-proxy"
"$here/make-image.sh" "images.local/kube-proxy:v$version" "$work/proxy" null > "$folder/images/kube-proxy.tar"
for images in "$folder/control" "$folder/images"; do
    "$here/unpack-images.sh" "$images"
    rm "$images"/*.tar
done
