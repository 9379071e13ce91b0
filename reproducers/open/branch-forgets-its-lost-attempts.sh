#!/bin/bash
# Known issue: A cancelled branch's report forgets its lost attempts.
# Expects: a report's `attempts` and `retries` say how often its episode was started, and why each earlier attempt was lost
# (docs/commands.md, "Results"). Here a branch's cluster fails, its trunk boots again, and the batch is cancelled during that
# boot, as one does when a run seems stuck. The report then has one attempt and no retries, so nothing tells the user why.
# The driver fails its cluster in the documented way, by a call into the vsyscall page. CONTROL=1 has no fork.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2
trap 'exec 2> /dev/null; kill $UP; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --data farm > up.log 2>&1 & UP=$!
for _ in $(seq 200); do grep -q 'is up' up.log && break; sleep 0.1; done
. farm/env || exit 2
[ -n "$CONTROL" ] || printf 'fork_at = "5s"\nbranch = [{ name = "b" }]\n' > e.toml
cat >> e.toml << 'E'
warp = "off"

[[member]]
name = "server"
command = ["sleep", "100"]

[[member]]
name = "driver"
start = "5s"
command = ["python3", "-c", "import ctypes; ctypes.CFUNCTYPE(ctypes.c_long, ctypes.c_long)(0xffffffffff600400)(0)"]
verdict = true
E
"$LOCKSTEP_BIN" run e.toml --batch b --detach > /dev/null || exit 2
for _ in $(seq 300); do grep -q 'attempt lost' up.log && break; sleep 0.1; done
grep 'attempt lost' up.log || { echo "no attempt was lost"; exit 2; }
sleep 2
"$LOCKSTEP_BIN" cancel b > /dev/null; "$LOCKSTEP_BIN" collect b
python3 - out/*/report.json << 'E'
import json, sys
report = json.load(open(sys.argv[1]))
print(("" if report["retries"] else "BUG: ") + f"after a lost attempt, the report has attempts = {report['attempts']} and retries = {report['retries']}")
sys.exit(not report["retries"])
E
