#!/bin/sh
# Known issue: Shrinking moves a fault before `fork_at`.
# Expects: every fault of a search's finding comes after `fork_at` (S6), since a driver may count on quiet until then. The
# server fails if it is frozen while it starts, which takes two drawn faults. Shrinking drops the first, looks for the line
# "starting" again, and moves the second into the first boot, long before `fork_at`.
# CONTROL=1: the first boot prints no such line.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > server.sh <<'E'
[ -e /booted -o "$1" = 0 ] && echo starting
: > /booted; began=$(date +%s); sleep 1.5
[ $(($(date +%s) - began)) -gt 3 ] && { echo the lease ran out; exit 7; }
exec sleep 999
E
cat > e.toml <<E
fork_at = "60s"
[[member]]
name = "server"
command = ["sh", "/server.sh", "${CONTROL:-0}"]
files = { "/server.sh" = "server.sh" }
[[member]]
name = "driver"
command = ["sleep", "200"]
verdict = true
[[sweep]]
actions = ["relaunch", "freeze"]
faults = 2
E
"$LOCKSTEP_BIN" search e.toml --for 30s --first > search.log 2>&1
grep -q 'server exited with 7' search.log || { tail search.log; echo "the search did not find the failure"; exit 2; }
grep ' at [0-9.]*s: ' search.log
first_ms=$(python3 -c 'import json; print(json.load(open("out/e.failure-1/report.json"))["faults"][0]["at_ns"] // 10**6)') || exit 2
[ "$first_ms" -ge 60000 ] && { echo "the finding's faults come after fork_at"; exit 0; }
echo "the finding has a fault at $first_ms ms, and fork_at is 60 s"; exit 1
