#!/bin/bash
# Known issue: After a change of leader, `lockstep status` lists every cluster as `starting`, and a batch's at clock 0, until its host has reported to the new leader.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves the leader alone.
set -u
L=${LOCKSTEP_BIN:?}; D=$(mktemp -d) || exit 2; cd "$D" || exit 2
pids=(); trap 'exec 2> /dev/null; kill -KILL "${pids[@]}" 2>/dev/null; wait 2>/dev/null; cd /; umount -l "$D/a" 2>/dev/null; rm -rf "$D"' EXIT
export HOME=$D XDG_CACHE_HOME=$D/cache XDG_STATE_HOME=$D/state TMPDIR=$D LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
read -r port one two < <(python3 -c 'import os, socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1], *sorted(os.sched_getaffinity(0))[-2:])')
[ -n "$two" ] || { echo "it needs two cores"; exit 2; }
export LOCKSTEP_SERVER=http://127.0.0.1:$port
await() { local n=$1; shift; for _ in $(seq $((n * 10))); do eval "$*" && return; sleep 0.1; done; return 1; }
host() { "$L" hosts 2>/dev/null | grep "^$1 "; }
controller() { "$L" controller --listen 127.0.0.1:$port --data farm --new-farm "$(date -I)" 2>> controller.log & pids+=($!); controller=$!; }
# Agents on different cores count as different machines.
agent() { taskset -c "$2" "$L" agent --name "$1" --data "$1/data" --listen 127.0.0.1:0 --cores "${3:-1}" 2> "$1.log" & pids+=($!); await 30 "host $1 | grep -q ' up '" || { echo "agent $1 did not join"; exit 2; }; }
printf 'limit = "2h"\n[[member]]\nname = "m"\nverdict = true\ncommand = ["sleep", "7000"]\n' > e.toml
controller; agent a "$one" 2; agent=${pids[-1]}
id=$("$L" start e.toml --until 10m) || exit 2
await 10 '"$L" status | grep -q "paused *10m"' || { echo "it did not pause at 10m"; exit 2; }
"$L" run e.toml --warp off --detach &> /dev/null || exit 2
await 30 '"$L" status | grep -q running' || { echo "the batch did not start"; exit 2; }
sleep 4; "$L" status --json > before.json
# This stands for a host that is slow to find the new leader.
kill -STOP "$agent"
[ "${CONTROL:-}" = 1 ] || { kill -KILL "$controller"; wait "$controller" 2> /dev/null; controller; }
await 30 'timeout 20 "$L" status --json > list.json' || { echo "no list"; exit 2; }; kill -CONT "$agent"
python3 - <<'P'
import json, sys
before, after = ({row["id"]: (row.get("state"), row.get("clock_ns", 0) / 1e9) for row in map(json.loads, open(name))} for name in ("before.json", "list.json"))
print("listed before and after:", [(before[id], after.get(id)) for id in before])
sys.exit(any(state == "starting" or state in ("paused", "running") and clock < before[id][1] for id, (state, clock) in after.items()))
P
