#!/bin/bash
# Expects: once a recording passes 256 MiB, `replay --until` still works for earlier times, and is refused for later ones.
# It fills the recording by looking up many missing files of the host, after 10 s of sleep.
# CONTROL=1 looks up few files. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; work=$(mktemp -d) && cd "$work" || exit 2
trap '[ -z "$farm" ] || { kill "$farm"; wait "$farm"; }; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
find /usr/lib /usr/share /usr/include -type d | head -n "$([ "${CONTROL:-0}" = 1 ] && echo 10 || echo 12000)" > folders
cat > e.toml <<T
seed = 1
[[member]]
name = "m"
command = ["python3", "-S", "-c", "import os, time; time.sleep(10); [os.access('%s/%0250d' % (f[:-1], n), 0) for f in open('/folders') for n in range(64)]"]
files = { "/folders" = "folders" }
memory = "4GiB"
verdict = true
T
"$LOCKSTEP_BIN" run e.toml --out out || exit 2
grep -o '"not_replayable": *[^,]*' out/e/report.json
[ "${CONTROL:-0}" = 1 ] || grep -q 'grew too large' out/e/report.json || exit 2
"$LOCKSTEP_BIN" up --data farm --new-farm "$(date -I)" > up.log 2>&1 & farm=$!
for _ in $(seq 1200); do [ -s farm/env ] && break; sleep 0.1; done
. farm/env && sleep 1 || exit 2
if timeout 300 "$LOCKSTEP_BIN" replay out/e --until 5s 2> error; then
    [ "${CONTROL:-0}" = 1 ] || "$LOCKSTEP_BIN" replay out/e --until 1h 2>&1 | grep 'grew too large' || exit 1
    exit 0
fi
cat error; grep -q 'grew too large' error && exit 1
exit 2
