#!/bin/bash
# Known issue: If one Compose service mounts a folder and another service mounts any path inside it, a power loss keeps all unflushed writes in that folder, and the run is `incomplete`.
# CONTROL=1 keeps the other's file beside the folder.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
tree=$(realpath "${LOCKSTEP_TREE:-.}")
command -v "$LOCKSTEP_BIN" > /dev/null && [ -x /bin/busybox ] || { echo "it needs LOCKSTEP_BIN and a static /bin/busybox"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap '[ -z "$pids" ] || { kill $pids; wait; } 2> /dev/null; cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
mkdir -p home images; pids=
cannot() { echo "it could not run: $*"; exit 2; }
# Runs a file, with its output in `log` and its exit code in $code.
run() { rm -rf out; timeout 90 "$LOCKSTEP_BIN" run "$@" --images images > log 2>&1; code=$?; cat log; }
# Makes a root folder with BusyBox and `setup`.
box() {
    mkdir -p "$1/bin"; cp /bin/busybox "$1/bin"
    for name in $(/bin/busybox --list); do [ "$name" = busybox ] || ln -s busybox "$1/bin/$name"; done
    printf '%s\n' '#!/bin/sh' "echo '{\"antithesis_setup\": {\"status\": \"complete\"}}' >> \$ANTITHESIS_OUTPUT_DIR/sdk.jsonl" > "$1/bin/setup"; chmod +x "$1/bin/setup"
}
box images/box
mkdir p; touch conf p/conf; from=./p; [ "$CONTROL" = 1 ] && from=.
cat > c.yaml <<END
services:
  app: {image: box, volumes: ["./p:/app"], command: sh -c 'echo new > /app/data; setup; sleep 1d'}
  proxy: {image: box, volumes: ["$from/conf:/conf:ro"], command: sleep 1d}
END
printf 'compose = "c.yaml"\nduration = "1m"\nfault = [{ at = "1s", restart = "app" }]\n' > e.toml
run e.toml
[ $code = 0 ] && { echo "right: the fault acted in full"; exit 0; }
grep -q '^INCOMPLETE' log || cannot "another end"
echo "BUG: the fault spared a file that only one service reaches"; exit 1
