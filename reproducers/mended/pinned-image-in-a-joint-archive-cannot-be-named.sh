#!/bin/bash
# The fault: A pinned image in a `docker save` archive that has other images and no digests is refused even with the digest in the file's name; save it alone.
# CONTROL=1 has only that image in the archive.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null && [ -x /bin/busybox ] || { echo "it needs LOCKSTEP_BIN and a static /bin/busybox"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap '[ -z "$pids" ] || { kill $pids; wait; } 2> /dev/null; cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
mkdir -p home images; pids=
cannot() { echo "it could not run: $*"; exit 2; }
# Runs a file, with its output in `log` and its exit code in $code.
run() { rm -rf out; "$LOCKSTEP_BIN" run "$@" --images images > log 2>&1; code=$?; cat log; }
# Makes a root folder with BusyBox and `setup`.
box() {
    mkdir -p "$1/bin"; cp /bin/busybox "$1/bin"
    for name in $(/bin/busybox --list); do [ "$name" = busybox ] || ln -s busybox "$1/bin/$name"; done
    printf '%s\n' '#!/bin/sh' "echo '{\"antithesis_setup\": {\"status\": \"complete\"}}' >> \$ANTITHESIS_OUTPUT_DIR/sdk.jsonl" > "$1/bin/setup"; chmod +x "$1/bin/setup"
}
box images/box
pin=$(echo any | sha256sum | cut -c1-64); mkdir a; tar -C images/box -cf a/layer.tar .; rm -r images/box; list=
for name in db app; do
    [ "$CONTROL$name" = 1app ] && continue
    echo '{"architecture":"amd64","os":"linux","config":{"Env":["N='$name'"]},"rootfs":{"type":"layers","diff_ids":["sha256:'$(sha256sum < a/layer.tar | cut -c1-64)'"]},"history":[]}' > config
    id=$(sha256sum < config | cut -c1-64); mv config a/$id.json
    list+=',{"Config":"'$id'.json","RepoTags":["'$name':7"],"Layers":["layer.tar"]}'
done
echo "[${list#,}]" > a/manifest.json; tar -C a -cf images/images-$pin.tar .
echo "services: {db: {image: 'db:7@sha256:$pin', command: 'true'}}" > c.yaml
run c.yaml --verdict db
grep -q "put $pin in its file's name" log && { echo "BUG: it asks for the name that the file has"; exit 1; }
[ $code = 0 ] || cannot "another end"
echo "right: it ran"
