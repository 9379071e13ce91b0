#!/bin/bash
# Known issue: Nothing can stop the check of a history.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has 5 clients.
set -u
folder=$(mktemp -d) && cd "$folder" || exit 2
trap 'cd /; rm -rf "$folder"' EXIT
export HOME=$folder XDG_CACHE_HOME=$folder/cache XDG_STATE_HOME=$folder/state TMPDIR=$folder
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
cat > driver.py <<'PY'
import os, random, time
from lockstep_guest import History

store = {}

def perform(_, operation):
    f, value, key = operation
    time.sleep(random.uniform(0, 0.05))
    result = store.get(key)
    if f == "write":
        store[key] = value
    elif f == "cas" and (result := result == value[0]):
        store[key] = value[1]
    time.sleep(random.uniform(0, 0.05))
    return result

History(model="register").run(perform, ["db"], clients=int(os.environ["CLIENTS"]), rate=10000, seconds=30)
PY
cat > e.toml <<TOML
real_limit = "15s"

[[member]]
name = "driver"
command = ["python3", "/driver.py"]
env = { PYTHONPATH = "/run/lockstep", CLIENTS = "$([ "${CONTROL:-0}" = 1 ] && echo 5 || echo 50)" }
files = { "/driver.py" = "driver.py" }
verdict = true
TOML
timeout --signal=KILL 55 "$LOCKSTEP_BIN" run e.toml > said 2>&1
code=$?
grep -v '^notice' said | head -3
case $code in
    137) sleep 1; echo "the run was still going 55 s after it began, with a real_limit of 15 s"; exit 1 ;;
    0 | 1) echo "the run ended after $SECONDS s"; exit 0 ;;
    *) echo "the run exited with $code"; exit 2 ;;
esac
