#!/bin/sh
# Known issue: A member runs again up to 25 s after its `thaw`.
# Expects: `thaw` lets a member go on, at the fault's time (promises V8, T9, B9). Four members each send 1,000 small datagrams a
# second to a server that is frozen for 30 s. After the thaw the server must run again within half a second: Linux would drop nearly
# all of them at its network card, and needs about a microsecond for each of the rest.
# CONTROL=1 has one member send them all.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import select, socket, sys, time
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 9))
while time.monotonic() < 31:
    if sys.argv[1] == "server":
        if select.select([s], [], [], 0.01)[0]: s.recv(99)
    else:
        for _ in range(int(sys.argv[1])): s.sendto(b"hits:1|c", ("10.0.0.1", 9))
        time.sleep(0.01)
if sys.argv[1] == "server": print(round((time.monotonic() - 31) * 1000))
PY
senders=4; [ "$CONTROL" = 1 ] && senders=1
cat > e.toml <<END
seed = 1
[[member]]
name = "server"
command = ["python3", "/m.py", "server"]
files = { "/m.py" = "m.py" }
verdict = true
[[member]]
name = "client"
count = $senders
command = ["python3", "/m.py", "$((40 / senders))"]
files = { "/m.py" = "m.py" }
[[fault]]
at = "1s"
freeze = "server"
[[fault]]
at = "31s"
thaw = "server"
END
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 100s --out out || { echo "the episode itself did not pass"; exit 2; }
read -r late_ms < out/e/server.stdout || exit 2
echo "the server ran again $late_ms ms of cluster time after its thaw"
[ "$late_ms" -lt 500 ]
