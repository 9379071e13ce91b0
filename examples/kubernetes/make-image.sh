#!/bin/sh
# usage: make-image.sh NAME:TAG FOLDER COMMAND_IN_JSON [PROGRAM...] > image.tar
# Packs a folder as an image of one layer, in the format of `docker save`. Each program goes in its /bin, with the libraries that it needs.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
pack() {
    tar --create --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner --directory "$@"
}
name=$1 command=$3
cp -a "$2" "$work/root"
shift 3
for program; do
    install -D -t "$work/root/bin" "$program"
    for library in /lib64/ld-linux-x86-64.so.2 $(ldd "$program" 2> /dev/null | grep -o '/[^ ]*'); do
        install -D "$library" "$work/root$library"
    done
done

pack "$work/root" . > "$work/layer.tar"
cat > "$work/config.json" << END
{"architecture": "amd64", "os": "linux", "config": {"Env": ["PATH=/bin:/usr/local/bin"], "Cmd": $command},
 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(sha256sum < "$work/layer.tar" | cut -d ' ' -f 1)"]}}
END
echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"$name\"], \"Layers\": [\"layer.tar\"]}]" > "$work/manifest.json"
pack "$work" config.json layer.tar manifest.json
