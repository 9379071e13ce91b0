#!/bin/bash
# Known issue: `status` leaves out ended clusters while the object store fails.
# Expects: a list of clusters is whole, or the request fails (C1, B8). A cluster has ended, and the controller's objects then cannot
# be read for a while, as when their mount is away. `lockstep status` must still list it, or give an error.
# CONTROL=1 leaves the objects alone.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
printf '[[member]]\nname = "m"\ncommand = ["false"]\nverdict = true\n' > e.toml
trap 'exec 2> /dev/null; kill $UP; wait; cd /; rm -rf "$work"' EXIT
"$LOCKSTEP_BIN" up --hosts 1 --data farm --listen 127.0.0.1:0 > up.log 2>&1 & UP=$!
for i in $(seq 100); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up' && break; sleep .2; done
id=$("$LOCKSTEP_BIN" start e.toml) || exit 2; "$LOCKSTEP_BIN" wait "$id" > /dev/null; sleep 3
"$LOCKSTEP_BIN" status --json | grep -q "$id" || { echo "harness: it was never listed"; exit 2; }
objects=$(find farm -type d -name objects | head -n 1); [ -n "$objects" ] || exit 2
[ "$CONTROL" = 1 ] || { mv "$objects" away; : > "$objects"; }
timeout 60 "$LOCKSTEP_BIN" status --json > list 2> log; status=$?
[ "$CONTROL" = 1 ] || { rm "$objects"; mv away "$objects"; }
"$LOCKSTEP_BIN" status --json | grep -q "$id" || { echo "harness: it did not come back"; exit 2; }
[ $status != 0 ] || grep -q "$id" list && { echo "the list was whole, or an error"; exit 0; }
echo "status exited 0 and left out a failed cluster that the farm still has"; exit 1
