#!/bin/bash
# Known issue: `forward` drops the client's bytes after the server's half-close.
# Expects: `forward` is a TCP connection to the member's port (docs/commands.md; promises C8, B9): bytes that a client sends arrive, or someone
# gets an error. The server greets, shuts down only its own direction, and reads until the end, as `nc -l -N < greeting > file` does.
# The client reads the greeting to its end, sends 1,000 bytes and closes. CONTROL=1: the server does not shut its direction down.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
cat > server.py <<END
import socket
connection = socket.create_server(("", 80)).accept()[0]
connection.sendall(b"hello")
if not "${CONTROL:-}":
    connection.shutdown(socket.SHUT_WR)
print("received", len(connection.makefile("rb").read()), flush=True)
END
printf '[[member]]\nname = "m"\ncommand = ["python3", "/server.py"]\nfiles = { "/server.py" = "server.py" }\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
"$LOCKSTEP_BIN" forward $id m:80 > address & OTHERS=$!
for _ in $(seq 50); do [ -s address ] && break; sleep 0.1; done
python3 - <<'END' || broken "the client got an error"
import socket, time
host, port = open("address").read().strip().split(":")
with socket.create_connection((host, int(port)), 10) as client:
    assert client.recv(5) == b"hello"
    time.sleep(0.5)
    client.sendall(b"x" * 1000)
    time.sleep(0.5)
END
sleep 1; lockstep resume $id --until 30s > /dev/null; said=$(lockstep logs $id m)
[ "$said" = "received 1000" ] && { echo "the server received all 1000 bytes"; exit 0; }
echo "the client sent 1000 bytes with no error, and the server saw a clean end: $said"; exit 1
