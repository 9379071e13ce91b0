#!/bin/sh
# usage: unpack-images.sh FOLDER
# Unpacks the archives of make-image.sh in a folder once, so that no machine has to hash and copy them.
# FOLDER/unpacked gets a folder for each layer, named by its digest, and an OCI archive of all but the layers.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
unpacked=$1/unpacked
rm -rf "$unpacked"
mkdir -p "$work/blobs/sha256"

# Stores its input as a blob, and prints the fields of a descriptor of it.
blob() {
    cat > "$work/blob"
    digest=$(sha256sum < "$work/blob" | cut -d ' ' -f 1)
    echo "\"mediaType\": \"application/vnd.oci.image.$1\", \"digest\": \"sha256:$digest\", \"size\": $(wc -c < "$work/blob")"
    mv "$work/blob" "$work/blobs/sha256/$digest"
}

manifests=
for image in "$1"/*.tar; do
    config=$(tar -xOf "$image" config.json | blob config.v1+json)
    layer=$(tar -xOf "$image" layer.tar | blob layer.v1.tar)
    digest=$(echo "$layer" | grep -oE '[0-9a-f]{64}')
    mkdir -p "$unpacked/$digest"
    # Nobody may write to a /tmp that lies on this machine.
    (umask 022 && tar --extract --no-same-permissions --file "$work/blobs/sha256/$digest" --directory "$unpacked/$digest")
    rm "$work/blobs/sha256/$digest"
    manifest=$(echo "{\"schemaVersion\": 2, \"config\": {$config}, \"layers\": [{$layer}]}" | blob manifest.v1+json)
    name=$(tar -xOf "$image" manifest.json | cut -d '"' -f 8 | sed '/\//!s|^|docker.io/library/|')
    manifests="$manifests${manifests:+, }{$manifest, \"annotations\": {\"io.containerd.image.name\": \"$name\"}}"
done
echo "{\"schemaVersion\": 2, \"manifests\": [$manifests]}" > "$work/index.json"
echo '{"imageLayoutVersion": "1.0.0"}' > "$work/oci-layout"
tar --create --file "$unpacked/manifests.tar" --directory "$work" oci-layout index.json blobs
