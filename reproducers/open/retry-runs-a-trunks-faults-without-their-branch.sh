#!/bin/bash
# Known issue: If a failure's branch has been renamed, `retry` also runs the file's top-level faults alone, and can say `still_fails` of a sound fix.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > app.py <<'E'
import socket,sys,time
s=socket.socket(2,2)
if sys.argv[1]=='db':
    s.bind(('',7))
    while 1: s.sendto(*s.recvfrom(9))
time.sleep(1); s.settimeout(1); last=t0=time.monotonic(); T=float(sys.argv[1])
while time.monotonic()<t0+100:
    try: s.sendto(b'x',('10.0.0.1',7)); s.recv(99); last=time.monotonic()
    except OSError: pass
    if time.monotonic()-last>T: sys.exit('the db is away')
    time.sleep(.5)
E
ep(){ cat > e.toml <<E
vars={t=3}
seed=3
$1
member=[{name='db',count=2,command=['python3','-S','/app.py','db'],files={'/app.py'='app.py'}},{name='mon',command=['python3','-S','/app.py','{t}'],files={'/app.py'='app.py'},verdict=true}]
E
}
ep "fork_at='12s'
fault=[{at='10s',kill='db0'}]
branch=[{name='back',fault=[{at='30s',restart='db0'}]}]"
"$L" run e.toml --set t=5; [ $? = 1 ] || exit 2
[ "${CONTROL:-}" = 1 ] || sed -i s/back/comes-back/ e.toml
"$L" run e.toml --set t=40 --out new || exit 2
"$L" retry out/e.back e.toml --set t=40 --runs 6
case $? in 0) exit 0;; 1) exit 1;; *) exit 2;; esac
