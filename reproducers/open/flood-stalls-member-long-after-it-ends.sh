#!/bin/sh
# Known issue: A flood stalls a member's programs long after it ends.
# Expects: a member that gets more datagrams than it can take drops the rest, and its programs go on running, as on Linux, where
# packets cost at most a fair share of the CPU and nothing once they stop (promises B9, T11). Sixteen members send small datagrams
# as fast as they can for 1.5 s, to a socket that nobody reads. A ticker on the receiver must be running within 0.2 s of their end.
# CONTROL=1 has one sender.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, sys, time
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 9)); time.sleep(0.5 - time.monotonic()); longest = 0
while (last := time.monotonic()) < 2:
    if sys.argv[1] == "ticker":
        time.sleep(0.01); longest = max(longest, time.monotonic() - last)
    else:
        for _ in range(100): s.sendto(b"x" * 100, ("10.0.0.1", 9))
print(round((last - 2) * 1000), round(longest * 1000))
PY
senders=16; [ "$CONTROL" = 1 ] && senders=1
cat > e.toml <<END
[[member]]
name = "ticker"
command = ["python3", "/m.py", "ticker"]
files = { "/m.py" = "m.py" }
verdict = true
[[member]]
name = "sender"
count = $senders
command = ["python3", "/m.py", "sender"]
files = { "/m.py" = "m.py" }
END
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 110s --out out || { echo "the episode itself did not pass"; exit 2; }
read -r late_ms longest_ms < out/e/ticker.stdout || exit 2
echo "a sleep of 10 ms took up to $longest_ms ms, and the ticker ran again $late_ms ms after the flood had ended"
[ "$late_ms" -lt 200 ]
