#!/bin/bash
# Known issue: When a cluster is spread over several hosts, the pause for skipping idle time can exceed 1 ms at the 99th percentile.
# Needs luck: it shows only while a hypervisor takes the cores away.
# Expects: each pause stays under 1 ms at p99 while clusters share the hosts (B6). Sixty clusters of eight members, each spread over
# four agents on loopback, run as the farm admits them. Each member sends a heartbeat to the next every 0.1 to 0.2 s. The median of
# the clusters' p99 is judged.
# CONTROL=1 keeps each cluster on one host. Other load on the cores makes it worse, so run it on a quiet machine.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
cat > node.py <<'E'
import random, socket, sys, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.bind(("", 7)); s.setblocking(False); peer = (f"10.0.0.{(int(sys.argv[1]) + 1) % 8 + 1}", 7)
while time.monotonic() - globals().setdefault("began", time.monotonic()) < 15:
    time.sleep(random.uniform(.1, .2)); s.sendto(b"x", peer)
    try: s.recv(9)
    except OSError: pass
E
cat > e.toml <<E
spread = $([ "$CONTROL" = 1 ] && echo 1 || echo 4)
[[member]]
name = "node"
count = 8
command = ["python3", "-S", "/node.py", "{index}"]
files = { "/node.py" = "node.py" }
verdict = true
E
"$LOCKSTEP_BIN" run e.toml --hosts 4 --repeat 60 --out out > log 2>&1 || { cat log; exit 2; }
python3 - <<'E'
import glob, json, statistics, sys
p99 = sorted(round(json.load(open(f))["pause_us"]["p99"]) for f in glob.glob("out/*/report.json"))
print("the clusters' pauses at p99, in microseconds:", *p99); sys.exit(statistics.median(p99) >= 1000)
E
