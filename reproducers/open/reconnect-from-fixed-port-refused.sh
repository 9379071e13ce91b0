#!/bin/sh
# Known issue: A client with a fixed port cannot connect again for 60 s.
# Expects: TCP follows Linux 6.1, and SO_REUSEADDR works (promises N5, N6, G1). A client that binds its own port, with
# SO_REUSEADDR, can connect to the same server again while its last connection is in TIME_WAIT. Linux always lets an explicitly
# bound socket take over such an entry, whatever tcp_tw_reuse is. Here the client is crashed and relaunched in between.
# CONTROL=1 lets the kernel choose the client's port.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, sys, time
if sys.argv[1] == "server":
    listener = socket.create_server(("", 80))
    while True:
        with listener.accept()[0] as c: c.recv(9)
s = socket.socket(); s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1); s.bind(("", int(sys.argv[1])))
try: s.connect(("server", 80)); print("connected", flush=True)
except OSError as e: print("refused:", e, flush=True)
time.sleep(10)
PY
port=5555; [ "$CONTROL" = 1 ] && port=0
cat > e.toml <<END
[[member]]
name = "server"
command = ["python3", "/m.py", "server"]
files = { "/m.py" = "m.py" }
[[member]]
name = "client"
start = "1s"
command = ["python3", "/m.py", "$port"]
files = { "/m.py" = "m.py" }
verdict = true
[[fault]]
at = "5s"
crash = "client"
[[fault]]
at = "8s"
relaunch = "client"
END
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out > log || { cat log; echo "the episode itself did not pass"; exit 2; }
cat out/e/client.stdout
[ "$(head -1 out/e/client.stdout)" = connected ] || { echo "the first connection failed"; exit 2; }
[ "$(grep -c connected out/e/client.stdout)" = 2 ] && { echo "the relaunched client connected again"; exit 0; }
echo "the relaunched client could not connect from its own port, where Linux lets it"; exit 1
