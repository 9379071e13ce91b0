#!/bin/sh
# Known issue: `MSG_WAITALL` with `MSG_TRUNC`, or a large `SO_RCVLOWAT`, hangs.
# Expects: a blocking read of a stream ends once the bytes that it asks for have been sent, as on Linux (promises N6, which lists
# low-water marks, and G1). Linux takes bytes out of the socket while it waits for more, so the amount may exceed the socket's
# buffer: with MSG_WAITALL | MSG_TRUNC (skipping a body), and with SO_RCVLOWAT on TCP and Unix sockets.
# CONTROL=1 asks for amounts that fit in the buffer.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket as S, sys, threading
small = sys.argv[1] == "1"
def tcp(receive_buffer=None):
    listener = S.create_server(("127.0.0.1", 0))
    if receive_buffer: listener.setsockopt(S.SOL_SOCKET, S.SO_RCVBUF, receive_buffer)
    return S.create_connection(listener.getsockname()), listener.accept()[0]
def case(name, ends, size, piece, flags=0, low_water=False):
    (a, b), got = ends, []
    size = 100 if small else size
    if low_water: b.setsockopt(S.SOL_SOCKET, S.SO_RCVLOWAT, size)
    threading.Thread(target=lambda: [a.sendall(bytes(min(piece, size))) for _ in range(max(1, size // piece))], daemon=True).start()
    reader = threading.Thread(target=lambda: got.append(b.recv_into(bytearray(size), size, flags)), daemon=True)
    reader.start(); reader.join(600)
    print(name, "read %d" % got[0] if got else "HUNG for 600 s", flush=True)
case("TCP, MSG_WAITALL | MSG_TRUNC of 1 MiB:", tcp(), 1 << 20, 1 << 20, S.MSG_WAITALL | S.MSG_TRUNC)
case("TCP, SO_RCVBUF 64 KiB, SO_RCVLOWAT 1 MiB:", tcp(65536), 1 << 20, 1 << 20, low_water=True)
case("Unix, SO_RCVLOWAT 1 MiB:", S.socketpair(), 1 << 20, 1 << 20, low_water=True)
case("Unix, SO_RCVLOWAT 4000, writes of 10 bytes:", S.socketpair(), 4000, 10, low_water=True)
PY
printf '[[member]]\nname = "m"\ncommand = ["python3", "/m.py", "%s"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' "${CONTROL:-0}" > e.toml
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "the episode itself did not pass"; exit 2; }
cat out/e/m.stdout
grep -q HUNG out/e/m.stdout || { echo "every read ended"; exit 0; }
echo "$(grep -c HUNG out/e/m.stdout) of 4 reads hung for good, with their senders blocked too; on Linux all end"; exit 1
