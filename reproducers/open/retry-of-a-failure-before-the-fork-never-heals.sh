#!/bin/bash
# Known issue: `retry` of a failure that came before its fork leaves out the branch's faults. If one of those undoes the trunk's, it can say `still_fails` of a sound fix.
# CONTROL=1 forks before the failure.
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
while time.monotonic()<t0+150:
    try: s.sendto(b'x',('10.0.0.1',7)); s.recv(99); last=time.monotonic()
    except OSError: pass
    if time.monotonic()-last>T: sys.exit('the db is away')
    time.sleep(.5)
E
fork=20s; [ "${CONTROL:-}" = 1 ] && fork=12s
cat > a.toml <<E
computing="free"
vars={t=5}
seed=3
fork_at='$fork'
fault=[{at='10s',partition=[['db0'],['db1','mon']]}]
branch=[{name='quick',fault=[{at='21s',heal=true}]},{name='slow',fault=[{at='25s',heal=true}]}]
member=[{name='db',count=2,command=['python3','-S','/app.py','db'],files={'/app.py'='app.py'}},{name='mon',command=['python3','-S','/app.py','{t}'],files={'/app.py'='app.py'},verdict=true}]
E
"$L" run a.toml; [ $? = 1 ] || exit 2
"$L" run a.toml --set t=30 --out new || exit 2
"$L" retry out/a.slow a.toml --set t=30 --runs 4
case $? in 0) exit 0;; 1) exit 1;; *) exit 2;; esac
