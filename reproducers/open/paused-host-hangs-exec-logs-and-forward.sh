#!/bin/bash
# Known issue: A paused host hangs `exec`, `logs` and `forward`.
# Expects: a host that is paused for 10 s is fenced and its clusters fail (docs/farm.md; promise Q8). Commands on such a cluster then end:
# `exec` with an error (C7), `logs --follow` ("until the cluster ends") and `forward` (C8, "ends with its cluster"), as `wait` does.
# The agent gets SIGSTOP and stays so. CONTROL=1: it gets SIGKILL.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
cat > e.toml <<'END'
[[member]]
name = "m"
command = ["python3", "-c", "import socket, time; c = socket.create_server(('', 80)).accept()[0]; c.send(b'hello'); time.sleep(9999)"]
END
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
agent=$(lockstep hosts --json | python3 -c 'import json; print(json.loads(input())["pid"])')
"$LOCKSTEP_BIN" exec $id m -- sh -c 'echo begun; sleep 9999' < /dev/null > exec.out 2>&1 & exec=$!
"$LOCKSTEP_BIN" logs $id --follow > logs.out 2>&1 & logs=$!
"$LOCKSTEP_BIN" forward $id m:80 > address 2> forward.out & forward=$!
sleep 1; python3 -u -c 'import socket, sys; c = socket.create_connection(sys.argv[1].split(":")); print(c.recv(5)); c.recv(5)' "$(cat address)" > client.out 2>&1 &
OTHERS="$exec $logs $forward $!"; sleep 1; grep -q begun exec.out && grep -q hello client.out || broken "the callers did not connect"
kill -$([ -n "${CONTROL:-}" ] && echo KILL || echo STOP) $agent
timeout 30 "$LOCKSTEP_BIN" wait $id; code=$?
for _ in $(seq 30); do
    hung=$(for name in exec logs forward; do kill -0 ${!name} 2> /dev/null && echo -n " $name"; done); [ -n "$hung" ] || break; sleep 1
done
[ -n "${CONTROL:-}" ] || kill -CONT $agent
[ $code = 3 ] || broken "the cluster did not fail"
[ -z "$hung" ] || { echo "30 s after the cluster was reported failed, these still hung:$hung"; exit 1; }
echo "every command ended with its cluster"
