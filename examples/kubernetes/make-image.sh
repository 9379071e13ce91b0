#!/bin/sh
# usage: make-image.sh NAME:TAG FOLDER COMMAND_IN_JSON > image.tar
# Packs a folder as an image of one layer, in the format of `docker save`.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
pack() {
    tar --create --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner --directory "$@"
}

pack "$2" . > "$work/layer.tar"
cat > "$work/config.json" << END
{"architecture": "amd64", "os": "linux", "config": {"Env": ["PATH=/bin"], "Cmd": $3},
 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(sha256sum < "$work/layer.tar" | cut -d ' ' -f 1)"]}}
END
echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"$1\"], \"Layers\": [\"layer.tar\"]}]" > "$work/manifest.json"
pack "$work" config.json layer.tar manifest.json
