#!/bin/bash
# Known issue: Searches and sweeps run more clusters than `--jobs`.
# Expects: `--jobs N` is the most clusters at once (docs/commands.md, for `run` and `search`), not counting paused trunks.
# Here a search with --jobs 1 keeps two branches running side by side. CONTROL=1 runs the same file's sweep instead.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2
trap 'exec 2> /dev/null; kill $UP; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --data farm > up.log 2>&1 & UP=$!
for _ in $(seq 200); do grep -q 'is up' up.log && break; sleep 0.1; done
. farm/env || exit 2
cat > e.toml << 'E'
warp = "off"
fork_at = "1s"

[[member]]
name = "node"
count = 2
command = ["sh", "-c", "while sleep 0.3; do echo tick; done"]

[[member]]
name = "driver"
command = ["sleep", "4"]
verdict = true

[[sweep]]
count = 8
faults = 1
gap = ["0s", "1s"]
lasting = ["100ms", "500ms"]
E
if [ -n "$CONTROL" ]; then how="run"; else how="search --for 30s"; fi
"$LOCKSTEP_BIN" $how e.toml --jobs 1 --batch b --detach > /dev/null || exit 2
# A list may be a second old, so only branches in the middle of their three seconds count.
seen=0 over=0
for _ in $(seq 40); do
    sleep 0.5
    at_once=$("$LOCKSTEP_BIN" status --json | python3 -c '
import json, sys
print(sum(it["state"] == "running" and 1.5e9 < it["clock_ns"] < 3e9 for it in map(json.loads, sys.stdin)))')
    ((at_once > 0)) && seen=$((seen + 1))
    ((at_once > 1)) && over=$((over + 1))
done
((seen)) || { echo "no branch was seen running"; exit 2; }
((over < 3)) || { echo "BUG: with --jobs 1, several branches were running in $over of $seen looks"; exit 1; }
echo "one branch ran at a time"
