#!/bin/bash
# Known issue: A stale read passes if its values are over 64 bits.
# Expects: History.check() fails the episode when a key is not linearizable (docs/drivers.md; promise C16). "Values are whatever JSON holds".
# Two writes follow each other, and a later read gives the first value: a stale read. The values are 128-bit ids, (7 << 64) + n.
# A refusal of such values, or `incomplete`, would also be right. CONTROL=1: the values are (7 << 32) + n.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
cat > driver.py <<END
import time
from lockstep_guest import History
first, second = [(7 << $([ -n "${CONTROL:-}" ] && echo 32 || echo 64)) + n for n in (1, 2)]
history = History()
history.write("x", first, lambda: time.sleep(1))
history.write("x", second, lambda: time.sleep(1))
history.read("x", lambda: first)
history.check()
END
cat > e.toml <<END
[[member]]
name = "driver"
command = ["python3", "/driver.py"]
env = { PYTHONPATH = "/run/lockstep" }
files = { "/driver.py" = "driver.py" }
verdict = true
END
lockstep run e.toml > said; code=$?; cat out/e/driver.histories
[ $code = 0 ] && { echo "a history with a stale read passed as linearizable"; exit 1; }
[ $code = 1 ] || broken "exit code $code"
echo "the history with a stale read did not pass"
