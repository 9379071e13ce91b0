#!/bin/bash
# Known issue: On the way to an `--until`, a reply through `forward` that stalls for a second is warped over if its server uses epoll, since it looks like an idle connection.
# Expects: no warp cuts across an outside client's request. The server sends half of its reply, and the rest 5 s later.
# CONTROL=1 sleeps between the two, and does not watch the connection.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
set -u
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
work=$(mktemp -d) && cd "$work" || exit 2
pids=
trap 'kill $pids 2> /dev/null; wait; cd /; rm -rf "$work"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
"$LOCKSTEP_BIN" up --data farm > up.log 2>&1 & pids=$!
for _ in $(seq 300); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up ' && break; sleep 0.1; done
cat > e.toml << END
[[member]]
name = "server"
command = ["python3", "-c", """
import select, socket, time
client = socket.create_server(('', 80)).accept()[0]
client.recv(99)
client.sendall(b'half')
select.select([] if ${CONTROL:-0} else [client], [], [], 5)
client.sendall(b' and the rest')
client.close()
time.sleep(9999)"""]
END
id=$("$LOCKSTEP_BIN" start e.toml --until 10s) || exit 2
"$LOCKSTEP_BIN" forward "$id" server:80 > address & pids="$! $pids"
for _ in $(seq 300); do [ -s address ] && break; sleep 0.1; done
exec 3<> "/dev/tcp/$(tr : / < address)" || exit 2
printf request >&3 && read -r -t 60 -N 4 -u 3 || exit 2
timeout 60 "$LOCKSTEP_BIN" resume "$id" --until 14s > /dev/null || exit 2
"$LOCKSTEP_BIN" warps "$id" > warps || exit 2
python3 -c '
import json
exit(any(json.loads(line)["to_ns"] > 11e9 and not print("a warp in the reply:", line) for line in open("warps")))'
