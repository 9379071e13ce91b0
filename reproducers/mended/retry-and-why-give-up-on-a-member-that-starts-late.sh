#!/bin/bash
# Expects: `retry` and `why` answer though, without the faults, the verdict comes before a member's `start`.
# CONTROL=1 starts the late member at 10 s.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
start=30s; [ "${CONTROL:-}" = 1 ] && start=10s
cat > e.toml <<E
vars = { v = "old" }
[[member]]
name = "server"
command = ["python3", "-Su", "-c", """
import socket
s = socket.socket(2, 2); s.bind(('', 7000)); print('listening')
while 1: s.sendto(*s.recvfrom(9))"""]
[[member]]
name = "client"   # makes 20 writes, however long that takes
command = ["python3", "-Su", "-c", """
import socket, sys, time
s = socket.socket(2, 2); s.settimeout(1); done = lost = 0
while done < 20:
    time.sleep(1); s.sendto(b'x', ('server', 7000))
    try: s.recv(9); done += 1; print('wrote', done)
    except OSError: lost += '{v}' == 'old'
sys.exit('a write was lost' if lost else 0)"""]
verdict = true
[[member]]
name = "joiner"
start = "$start"
command = ["sleep", "1000"]
[[fault]]
at = "5500ms"
partition = [["server"], ["client"]]
[[fault]]
at = "40s"
heal = true
E
timeout 60 "$L" run e.toml > log 2>&1
[ "$(jq -r .outcome out/e/report.json)" = fail ] || cannot "the old programs did not fail"
timeout 60 "$L" run e.toml --set v=new --out new > log 2>&1 || cannot "the new programs did not pass"
timeout 100 "$L" retry out/e e.toml --set v=new --runs 6 --json > said 2> log; retry=$?
echo "retry exits with $retry: $(jq -r '.retry | "\(.conclusion) \(.after.no_verdict_reason)"' said)"
timeout 200 "$L" why out/e > log 2>&1; why=$?
echo "why exits with $why: $(grep ^error log)"
[ $retry = 3 ] || [ $why = 3 ] && exit 1
[ $retry$why = 00 ] || cannot "another exit code"
exit 0
