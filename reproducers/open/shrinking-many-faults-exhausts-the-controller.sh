#!/bin/sh
# Known issue: So does shrinking 2,000 faults.
# Expects: shrinking a failure with 2,000 faults, a fifth of the stated limit, takes memory in proportion and crashes no
# node (Q18, S9, L1). Here the failure needs all its faults, as a leak does. The leader then holds 6,000 tries of 2,000
# faults each, and writes them all into each snapshot. With 3 GB it dies, and again after a restart.
# CONTROL=1 makes one fault enough for the failure.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT NO_PROXY=127.0.0.1
controller() { (ulimit -d 8000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
agent() { "$L" agent --name $1 --listen 127.0.0.1:0 --data $1 2>> $1.log & A=$!; P="$P $A"; }
up() { for _ in $(seq 50); do [ "$("$L" hosts --json 2> /dev/null | grep -c '"state":"up"')" = $1 ] && return; sleep 0.2; done; return 1; }
controller() { (ulimit -c 0; ulimit -d 3000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
lives() { grep -q '^State:.[RSD]' /proc/$C/status 2> /dev/null; }
controller; agent a1; up 1 || { echo "no farm"; exit 2; }
python3 - "$([ "$CONTROL" = 1 ] && echo 5 || echo 19995)" > e.toml <<'PY' || exit 2
import sys
print(f'[[member]]\nname = "m"\nverdict = true\ncommand = ["sh", "-c", "a=$(date +%s); sleep 2010; [ $(($(date +%s) - a - 2010)) -lt {sys.argv[1]} ]"]')
for n in range(2000): print(f'[[fault]]\nat = "{n + 1}s"\nclock = {{ member = "m", ahead = "10s" }}')
PY
timeout 20 "$L" run e.toml > /dev/null; [ $? = 1 ] && "$L" shrink out/e --detach --batch shrink || exit 2
deaths=0; end=$(($(date +%s) + 105))
while [ "$(date +%s)" -lt $end ] && [ $deaths -lt 2 ]; do
    sleep 1
    lives || { deaths=$((deaths + 1)); controller; continue; }
    timeout 5 "$L" batches --json 2> /dev/null | grep '"id":"shrink"' | grep -q '"state":"finished"' && break
done
[ $deaths = 0 ] && { echo "the controller lived, and took $(awk '/VmHWM/ { print int($2 / 1024) }' /proc/$C/status) MiB at most"; exit 0; }
grep -q 'memory allocation' c.log || { tail -n 3 c.log; echo "the controller died of something else"; exit 2; }
echo "shrinking one run made the controller run out of 3 GB and abort at $deaths starts"; exit 1
