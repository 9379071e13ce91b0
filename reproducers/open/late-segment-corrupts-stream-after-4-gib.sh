#!/bin/sh
# Known issue: After 4 GiB, a late TCP segment is read as new data.
# Expects: TCP follows Linux 6.1 (promise N5), and so never hands a program bytes that were not sent at that place in the stream.
# A link is slow for a moment, so a few segments are 60 s late. They are sent again, and the connection goes on to carry 4 GiB, which
# brings its sequence numbers round. Linux knows the late segments by their timestamps (PAWS, RFC 7323), and drops them.
# CONTROL=1 leaves the fault out.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, sys, time
def at(t): time.sleep(max(0, t - time.monotonic()))
if sys.argv[1] == "0":
    at(1); c = socket.create_connection(("10.0.0.2", 80)); at(2.05)
    block = b"F" * (1 << 20)
    for _ in range(4096): c.sendall(block)
    at(90); c.sendall(b"the next message"); c.close(); at(95)
else:
    c, left, room = socket.create_server(("", 80)).accept()[0], 4 << 30, bytearray(1 << 20)
    while left: left -= c.recv_into(room, min(left, len(room))) or sys.exit("the file was cut short")
    print(c.recv(16, socket.MSG_WAITALL).decode())
PY
printf '[[member]]\nname = "n"\ncount = 2\ncommand = ["python3", "/m.py", "{index}"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' > e.toml
[ "$CONTROL" = 1 ] || cat >> e.toml <<'END'
[[fault]]
at = "2s"
link = { from = "n0", to = "n1", latency = "60s" }
[[fault]]
at = "2.1s"
link = { from = "n0", to = "n1" }
END
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 100s --out out
read -r got < out/e/n1.stdout || { echo "the receiver printed nothing"; exit 2; }
echo "after the file, the sender wrote 'the next message' and the receiver read '$got'"
[ "$got" = "the next message" ]
