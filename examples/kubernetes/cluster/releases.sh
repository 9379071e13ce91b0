# shellcheck shell=sh disable=SC2154
# Which programs and images a machine has: install.sh's, those of a release in /versions, and its own builds in /build.
installed=1.34.3

# Prints the release that this machine runs.
release() {
    if [ -s /var/lib/release ]; then cat /var/lib/release; else echo "${KUBERNETES_VERSION:-$installed}"; fi
}

plain_path=$PATH
path_of() {
    echo "/build:/versions/$1/bin:$plain_path"
}

import_images() {
    for image in "$@"; do
        [ ! -e "$image" ] || ctr --namespace k8s.io images import "$image" > /dev/null
    done
}

# The cluster's own images come unpacked, as in kind. containerd does not miss a layer of which it has a snapshot.
adopt_images() {
    known=$(ctr --namespace k8s.io snapshots list)
    for layer in "$1"/unpacked/*/; do
        name=sha256:$(basename "$layer") draft=$(date +%s%N)
        case $known in *"$name"*) continue ;; esac
        for own in /build/kube-* /build/etcd /build/coredns; do
            for program in "$layer/bin/${own##*/}" "$layer/usr/local/bin/${own##*/}"; do
                [ ! -e "$own" ] || [ ! -e "$program" ] || ln -f "$own" "$program"
            done
        done
        install -d -m 1777 "$layer/tmp"
        folder=$(ctr --namespace k8s.io snapshots prepare --target /mnt "$draft" | grep -o '/var/lib/[^ ]*')
        rmdir "$folder"
        ln -s "$layer" "$folder"
        ctr --namespace k8s.io snapshots commit "$name" "$draft"
    done
    import_images "$1/unpacked/manifests.tar"
}

adopt_release() {
    if [ "$1" = $installed ]; then from=$programs; else from=/versions/$1; fi
    if [ ! -e "$from/images" ]; then
        echo "Kubernetes $1 is not in this machine's /versions. Give it the folder of fetch-version.sh in its \`files\`." >&2
        exit 1
    fi
    adopt_images "$from/images"
    case $(hostname) in control*) adopt_images "$from/control" ;; esac
    [ "$1" = $installed ] || rename_helpers "$1"
}

# Each release asks for its own tags of these two.
rename_helpers() {
    wanted=$("/versions/$1/bin/kubeadm" config images list --kubernetes-version "$1" --image-repository images.local)
    for image in images.local/pause:3.10.1 images.local/coredns:v1.12.1; do
        name=$(echo "$wanted" | grep "^${image%:*}:")
        [ "$name" = $image ] || ctr --namespace k8s.io images tag --force $image "$name" > /dev/null
    done
}
