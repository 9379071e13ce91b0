#!/bin/sh
# Known issue: A latency fault on one link drops packets of others.
# Expects: `link` changes one direction between two members, and nothing else (promise N4). Here only a -> b is given a latency,
# and a streams 4 MB a second to b. The heartbeats that a sends to c, on a link that no fault names, must all arrive.
# CONTROL=1 leaves the fault out.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, sys, time
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 9))
if sys.argv[1] == "a":
    for beat in range(2000):
        time.sleep(max(0, 1 + beat / 100 - time.monotonic()))
        for _ in range(30): s.sendto(bytes(1400), ("10.0.0.2", 9))
        s.sendto(b"beat", ("10.0.0.3", 9))
else:
    s.settimeout(10); count = 0
    try:
        while s.recv(9): count += 1
    except TimeoutError: print(count)
PY
{
    echo 'latency = "1ms"'
    for m in a b c; do printf '[[member]]\nname = "%s"\ncommand = ["python3", "/m.py", "%s"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' $m $m; done
    [ "$CONTROL" = 1 ] || printf '[[fault]]\nat = "0s"\nlink = { from = "a", to = "b", latency = "5s" }\n'
} > e.toml
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "the episode itself did not pass"; exit 2; }
read -r beats < out/e/c.stdout || exit 2
echo "c got $beats of 2000 heartbeats on its healthy link"
[ "$beats" = 2000 ]
