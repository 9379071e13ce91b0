#!/bin/bash
# Known issue: A connection through `forward` that its client has closed stops warps until the server closes it too, or `forward` is ended.
# Expects: a client that has gone holds nothing back. CONTROL=1 has the server close when its client does.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}; mkdir app
cat > app/s.py <<'END'
# Sends news to whoever has subscribed. As usual, it learns that one has gone only when it next has news for it.
import os, socket
listener, subscribers = socket.create_server(("", 80)), []
while True:
    s = listener.accept()[0]; s.recv(1000)
    s.sendall(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: hello\n\n")
    subscribers.append(s)
    if os.environ["CONTROL"] == "1": s.recv(1); s.close()
END
cat > e.toml <<END
[[member]]
name = "m"
command = ["python3", "/app/s.py"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
L=$LOCKSTEP_BIN; "$L" up --data farm --listen 127.0.0.1:0 > up.log 2>&1 & pids=$!
trap 'kill -INT $pids 2>/dev/null; kill $pids 2>/dev/null; wait; cd /; rm -rf "$work"' EXIT
for _ in $(seq 300); do [ -s farm/env ] && break; sleep 0.1; done; . farm/env || { cat up.log; exit 2; }
id=$(timeout 40 "$L" start e.toml --until 5s) || exit 2
"$L" forward "$id" m:80 > address 2> forward.log & pids="$! $pids"
for _ in $(seq 300); do [ -s address ] && break; sleep 0.1; done
timeout 20 python3 -c '
import socket, re
s = socket.create_connection(("127.0.0.1", int(re.search(r"127.0.0.1:(\d+)", open("address").read())[1])))
s.sendall(b"GET / HTTP/1.1\r\nHost: m\r\n\r\n"); assert s.recv(1000).endswith(b"hello\n\n"); s.close()' || exit 2
timeout 20 "$L" resume "$id" --until 30m; code=$?
"$L" status "$id"
[ $code = 0 ] && { echo "it skipped the idle half hour"; exit 0; }
[ $code = 124 ] || exit 2
echo "the client has closed its connection and exited, and the cluster still keeps the stock clock"; exit 1
