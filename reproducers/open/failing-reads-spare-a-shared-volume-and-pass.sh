#!/bin/bash
# Known issue: A `disk` fault with `fail_reads` spares a shared volume, and the run still passes if the service read any file of its own disk.
# CONTROL=1 lets no other service mount the volume, so the fault acts and the run fails.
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
cat > images/box/bin/app <<'END'
#!/bin/sh
if [ -e /v/db ]; then cat /cache; cat /v/db || { echo "app saw the fault: it dies of a read error"; exit 1; }; exit 0; fi
echo data > /v/db; echo hint > /cache; sync
setup; sleep 1000
END
chmod +x images/box/bin/app
other='volumes: ["v:/v:ro"],'; [ "$CONTROL" = 1 ] && other=
cat > c.yaml <<END
services:
  app: {image: box, volumes: ["v:/v"], command: app}
  reader: {image: box, $other command: sleep 1000}
volumes: {v: }
END
printf '%s\n' 'compose = "c.yaml"' 'service.app.verdict = true' 'fault = [{at = "1s", disk = {member = "app", fail_reads = 1.0}}, {at = "2s", restart = "app"}]' > e.toml
run e.toml
[ $code = 0 ] && { echo "BUG: it passed, though the fault spared the shared volume"; exit 1; }
grep -q -e 'app saw the fault' -e 'shared volume' log || cannot "another end"
echo "right: no pass"
