#!/bin/bash
# Known issue: A store that loses all of its data can pass if the fault comes after the workload's final reads.
# CONTROL=1 makes the workload outlast the fault.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; work=$(realpath "$(mktemp -d)") && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > driver.py <<'END'
import subprocess, sys, time
from lockstep_guest import History
def perform(node, operation):
    words = ["sadd", "s", str(operation.value)] if operation.f == "add" else ["smembers", "s"]
    return [int(it) for it in subprocess.check_output(["redis-cli", "-h", node, *words]).split()]
History(model="set").run(perform, ["db"], seconds=int(sys.argv[1]), rate=2)
time.sleep(30)
END
seconds=10; [ "$CONTROL" = 1 ] && seconds=25
cat > e.toml <<END
fault = [{ at = "20s", restart = "db", lose_unsynced = true }]
[[member]]
name = "db"
command = ["redis-server", "--protected-mode", "no", "--save", ""]
[[member]]
name = "driver"
command = ["/usr/bin/python3", "/driver.py", "$seconds"]
env = { PYTHONPATH = "/run/lockstep" }
files = { "/driver.py" = "driver.py" }
verdict = true
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?; cat log
[ $code -le 1 ] && grep -q 'the history (set' log || { echo "it could not run"; exit 2; }
[ $code = 1 ]
