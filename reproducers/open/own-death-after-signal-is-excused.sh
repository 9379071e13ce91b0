#!/bin/bash
# Known issue: After a `signal` fault, a command's own death is excused, even a kill for memory.
# Expects: a command that is killed for lack of memory fails its episode, since that is its own exit and no fault's (V3, B9). A
# fault kills a server's helper. The server has a bug in its recovery: it takes memory without end, and is killed for that, with the
# code 137 that the signal would give.
# CONTROL=1 has the server wait 2 s before it recovers.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
cat > server.py <<'E'
import os, subprocess, time
subprocess.run(["sleep", "999"])
time.sleep(2 * int(os.environ["CONTROL"]))
backlog = [bytearray(b"x") * (1 << 20) for _ in range(400)]
time.sleep(999)
E
cat > e.toml <<E
[[member]]
name = "server"
memory = "64MiB"
command = ["python3", "/server.py"]
env = { CONTROL = "$CONTROL" }
files = { "/server.py" = "server.py" }
[[member]]
name = "driver"
command = ["sleep", "30"]
verdict = true
[[fault]]
at = "5s"
signal = { member = "server", process = "sleep", signal = "KILL" }
E
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?; cat log
grep -q 'out of memory' out/e/report.json || { echo "harness: the server was not killed for memory"; exit 2; }
[ $status = 1 ] && { echo "the kill for memory failed the episode"; exit 0; }
[ $status = 0 ] || exit 2
echo "the server was killed for lack of memory, and the episode passed"; exit 1
