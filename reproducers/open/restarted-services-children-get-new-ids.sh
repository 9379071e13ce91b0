#!/bin/bash
# Kind: false pass.
# Promise: docs/compose.md, `restart` is "As in Docker", where each start has a new PID namespace. No Docker engine was run.
# Cause: renew_for_container in crates/guest/kernel/src/ns/mod.rs keeps the count of ids. Only the command gets its old one.
# Known issue: When `restart` or `relaunch` starts a service again, its command's children get new process ids and the mounts that it made stay, so a child's stale pid file that stops it under Docker does no harm.
# CONTROL=1 puts the command in a new PID namespace itself, as Docker would.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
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
cat > images/box/bin/server <<'END'
#!/bin/sh
if [ -e /server.pid ]; then
    kill -0 $(cat /server.pid) 2> /dev/null && { echo "a server is already running"; exit 1; }
    exit 0
fi
echo $$ > /server.pid; setup; sleep 1000
END
chmod +x images/box/bin/server
wrap=; [ "$CONTROL" = 1 ] && wrap='unshare -pf'
echo "services: {app: {image: box, command: $wrap sh -c 'server; exit'}}" > c.yaml
printf '%s\n' 'compose = "c.yaml"' 'service.app.verdict = true' 'fault = [{at = "1s", relaunch = "app"}]' > e.toml
run e.toml --repeat 20
[ $code = 0 ] && { echo "BUG: all 20 passed"; exit 1; }
grep -q 'already running' log || cannot "another end"
echo "right: it met its pid file"
