#!/bin/bash
# Known issue: If `shrink` has shortened one of the file's own faults and kept a drawn one, `retry` never tries the first at its written length, and can say `fixed` of a time-out that was raised too little. Retry the run from before the shrink too.
# CONTROL=1 does so.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > app2.py <<'E'
import socket,sys,time
s=socket.socket(2,2)
if sys.argv[1]=='db':
    s.bind(('',7))
    while 1: s.sendto(*s.recvfrom(9))
time.sleep(1); s.settimeout(.5); last=t0=time.monotonic(); worst=0; T=float(sys.argv[1])
while time.monotonic()<t0+150:
    try: s.sendto(b'x',('10.0.0.1',7)); s.sendto(b'x',('10.0.0.2',7)); s.recv(99); last=time.monotonic(); time.sleep(.5); s.setblocking(0); s.recv(99)
    except OSError: pass
    s.settimeout(.5)
    worst=max(worst,time.monotonic()-last)
if worst>T: sys.exit('both dbs were away too long')
E
cat > d.toml <<'E'
computing="free"
vars={t=5}
seed=3
fork_at='12s'
fault=[{at='10s',partition=[['db0'],['db1','mon']]},{at='70s',heal=true}]
sweep=[{name='s',count=1,members=['db1'],actions=['freeze'],faults=1,lasting=['25s','30s']}]
member=[{name='db',count=2,command=['python3','-S','/app.py','db'],files={'/app.py'='app2.py'}},{name='mon',command=['python3','-S','/app.py','{t}'],files={'/app.py'='app2.py'},verdict=true}]
E
"$L" run d.toml; [ $? = 1 ] || exit 2
"$L" shrink out/d.s-0 --out small || exit 2
"$L" run d.toml --set t=15 --out new; [ $? = 1 ] || exit 2
from=small; [ "${CONTROL:-}" = 1 ] && from=out
"$L" retry $from/d.s-0 d.toml --set t=15 --runs 4
case $? in 0) exit 1;; 1) exit 0;; *) exit 2;; esac
