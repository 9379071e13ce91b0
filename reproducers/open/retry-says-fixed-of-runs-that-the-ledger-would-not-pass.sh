#!/bin/bash
# Known issue: `retry` can say `fixed` though a reboot, a cut of a port or one key of a disk fault never acted on the new programs.
# `retry` says `fixed` and exits with 0 though the failure's fault never acted on the new programs, which still have the bug. `run` of the same file says `incomplete`.
# Three ways: a reboot that has not happened by the verdict, a cut of a port that drops no packet, and a disk fault of which only the harmless key is met.
# CONTROL=1 leaves out the change that evades each fault, and retry says `still_fails`.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
cat > reboot.toml <<'E'
vars = { v = "0" }
[[member]]
name = "server"   # never survives a reboot; the new one is also slow to stop
command = ["sh", "-c", '[ -e /pid ] && { echo "stale pid file"; exit 1; }; : > /pid; [ {v} = 1 ] && trap "" TERM; sleep 1000']
[[member]]
name = "client"
command = ["sleep", "30"]
verdict = true
[[fault]]
at = "5s"
reboot = "server"
E
cat > port.toml <<'E'
vars = { v = "0" }
[[member]]
name = "server"   # the new one has another port
command = ["python3", "-S", "-c", """
import socket
s = socket.socket(2, 2); s.bind(('', 700{v}))
while 1: s.sendto(*s.recvfrom(9))"""]
[[member]]
name = "client"
command = ["python3", "-S", "-c", """
import socket, sys, time
s = socket.socket(2, 2); s.settimeout(1)
for _ in range(10):
    time.sleep(2); s.sendto(b'x', ('server', 700{v}))
    try: s.recv(9)
    except OSError: sys.exit('a write was lost')"""]
verdict = true
[[fault]]
at = "5s"
partition = [["server"], ["client"]]
port = 7000
[[fault]]
at = "10s"
heal = true
E
cat > disk.toml <<'E'
vars = { v = "0" }
[[member]]
name = "store"    # dies of a full disk; the new one writes later
command = ["sh", "-ec", 'echo a > /f; sleep 7; sync /f; [ {v} = 0 ] || sleep 5; head -c 100000 /dev/zero > /g; sleep 10']
verdict = true
[[fault]]
at = "5s"
disk = { member = "store", full = true, flush = "10ms" }
[[fault]]
at = "10s"
disk = { member = "store" }
E
v=1; [ "${CONTROL:-}" = 1 ] && v=0
shows=0
for e in reboot port disk; do
    timeout 60 "$L" run $e.toml > log 2>&1
    [ "$(jq -r .outcome out/$e/report.json)" = fail ] || cannot "$e did not fail"
    timeout 60 "$L" run $e.toml --set v=$v --out new > log 2>&1
    timeout 100 "$L" retry out/$e $e.toml --set v=$v --runs 6 --json > said 2> log; code=$?
    [ $code = 0 ] || [ $code = 1 ] || [ $code = 3 ] || cannot "retry exited with $code"
    echo "$e: run says $(jq -r .outcome new/$e/report.json); retry says $(jq -r .retry.conclusion said), and exits with $code"
    [ $code = 0 ] && shows=1
done
exit $shows
