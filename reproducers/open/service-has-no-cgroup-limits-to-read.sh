#!/bin/bash
# Known issue: A Compose service has no `/sys/fs/cgroup/memory.max` or `cpu.max`, so only `/proc/meminfo` and the count of CPUs show its limits.
# CONTROL=1 reads /proc/meminfo.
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
file=/sys/fs/cgroup/memory.max; [ "$CONTROL" = 1 ] && file=/proc/meminfo
echo "services: {app: {image: box, mem_limit: 256m, command: cat $file}}" > c.yaml
run c.yaml
[ $code = 0 ] && { echo "right: it read its limit"; exit 0; }
grep -q 'No such file' out/c/app.stderr || cannot "another end"
echo "BUG: the file is missing"; exit 1
