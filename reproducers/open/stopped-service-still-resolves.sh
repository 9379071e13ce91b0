#!/bin/bash
# Known issue: The name of a Compose service that has exited or is off still resolves, where Docker drops it.
# CONTROL=1 asks for a name that no service has.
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
name=job; [ "$CONTROL" = 1 ] && name=other
cat > c.yaml <<END
services:
  job: {image: box, command: "true"}
  app: {image: box, command: sh -c 'sleep 5; nslookup -type=a $name; true'}
END
run c.yaml
[ $code = 0 ] || cannot "no pass"
grep -q 172.18.0.3 out/c/app.stdout && { echo "BUG: it still has its address"; exit 1; }
echo "right: it has none"
