#!/bin/bash
# Known issue: `forward` turns a reset into a clean end.
# Expects: a real client behind `forward` sees what it would see from a Linux machine (promises B9, C8; V8 "crash gives resets").
# The server sends half of a reply that ends where the connection ends, and then aborts the connection (SO_LINGER 0). The client must get
# ECONNRESET, and not a clean end that makes the half look whole. CONTROL=1: the same client runs inside the member, through `exec`.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
cat > server.py <<'END'
import socket, struct, time
connection = socket.create_server(("", 80)).accept()[0]
connection.sendall(b"first half")
time.sleep(0.5)
connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
connection.close()
time.sleep(1000)
END
cat > client.py <<'END'
import socket, sys
host, port = sys.argv[1].split(":")
try:
    print("a clean end after", socket.create_connection((host, int(port)), 10).makefile("rb").read())
except ConnectionResetError:
    print("a reset")
END
printf '[[member]]\nname = "m"\ncommand = ["python3", "/server.py"]\nfiles = { "/server.py" = "server.py", "/client.py" = "client.py" }\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
"$LOCKSTEP_BIN" forward $id m:80 > address & OTHERS=$!
for _ in $(seq 50); do [ -s address ] && break; sleep 0.1; done
if [ -n "${CONTROL:-}" ]; then said=$(lockstep exec $id m -- python3 /client.py 127.0.0.1:80 < /dev/null); else said=$(python3 client.py "$(cat address)"); fi
echo "the server aborted the connection, and the client got $said"
case $said in "a reset") exit 0;; "a clean end"*) exit 1;; *) exit 2;; esac
