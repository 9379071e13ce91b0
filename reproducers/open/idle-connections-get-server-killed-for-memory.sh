#!/bin/sh
# Known issue: Idle connections never free their buffers, so a small server is killed for memory.
# Expects: only what sockets hold counts against `memory` (promises G7, N6, B9). A server sends one 4 MiB answer on each of 600
# connections, one after the other. Each is read whole and acknowledged, and the connection stays open and idle, as in a pool.
# Its sockets then hold nothing and it uses 7 MiB, so it must not be killed for lack of memory; on Linux it is not.
# The caps are small to keep this quick. With the default caps the same happens before 1,500 connections.
# CONTROL=1 closes each connection after its answer.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, sys, time
answer, pool = bytearray(4 << 20), []
listener = socket.create_server(("", 80)); time.sleep(1)
for _ in range(600):
    if sys.argv[1] == "0":
        c = listener.accept()[0]; c.sendall(answer); c.recv(1)
    else:
        c = socket.create_connection(("n0", 80)); c.recv_into(answer, len(answer), socket.MSG_WAITALL); c.send(b"k")
    c.close() if sys.argv[2] == "1" else pool.append(c)
PY
cat > e.toml <<END
[[member]]
name = "n"
count = 2
command = ["python3", "/m.py", "{index}", "${CONTROL:-0}"]
files = { "/m.py" = "m.py" }
memory = "256MiB"
disk = "64MiB"
verdict = true
END
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 100s --out out && { echo "all 600 answers were served"; exit 0; }
grep -q "out of memory" out/e/report.json || { echo "the episode failed in another way"; exit 2; }
echo "a process of a few MiB was killed for lack of memory, though its sockets were empty"; exit 1
