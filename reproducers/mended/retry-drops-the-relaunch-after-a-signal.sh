#!/bin/bash
# Expects: `retry` keeps a `relaunch` that follows a `signal`, though the failure came between them.
# CONTROL=1 uses `crash` in place of the signal.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
fault='signal = { member = "server", process = "python3", signal = "KILL" }'; [ "${CONTROL:-}" = 1 ] && fault='crash = "server"'
cat > e.toml <<E
vars = { tries = 1 }
[[member]]
name = "server"
command = ["python3", "-S", "-c", """
import socket
s = socket.socket(2, 2); s.bind(('', 7000))
while 1: s.sendto(*s.recvfrom(9))"""]
[[member]]
name = "client"
command = ["python3", "-S", "-c", """
import socket, sys, time
s = socket.socket(2, 2); s.settimeout(1); time.sleep(6)
for _ in range({tries}):
    s.sendto(b'x', ('server', 7000))
    try: s.recv(9); sys.exit(0)
    except OSError: pass
sys.exit('no answer')"""]
verdict = true
[[fault]]
at = "5s"
$fault
[[fault]]
at = "10s"
relaunch = "server"
E
timeout 60 "$L" run e.toml > log 2>&1
[ "$(jq -r .outcome out/e/report.json)" = fail ] || cannot "the old programs did not fail"
timeout 60 "$L" run e.toml --set tries=60 --out new > log 2>&1 || cannot "the new programs did not pass"
timeout 100 "$L" retry out/e e.toml --set tries=60 --runs 6 --json > said 2> log; code=$?
echo "the new programs pass the file; retry says $(jq -r .retry.conclusion said), and exits with $code"
[ $code = 0 ] && exit 0
[ $code = 1 ] && exit 1
cannot "retry exited with $code"
