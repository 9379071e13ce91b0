#!/bin/bash
# Known issue: Memory caps alone spread a small cluster, which then hardly advances.
# Expects: "A cluster stays on one host unless it sets `spread`, or needs more memory than the largest host has" (docs/farm.md), and
# episodes with one prefix share a boot (F6). Two agents count as two machines, since they listen on two addresses. Six episodes
# differ in their late driver. Their two servers use a few MiB, under caps that add up to more than a host has, and talk for the
# whole boot.
# CONTROL=1 leaves out the caps.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
trap 'exec 2> /dev/null; kill $(jobs -p); wait; cd /; rm -rf "$work"' EXIT
port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_SERVER=http://127.0.0.1:$port LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
"$LOCKSTEP_BIN" controller --data c --listen 127.0.0.1:$port 2> c.log &
for n in 1 2; do "$LOCKSTEP_BIN" agent --name h$n --data h$n --listen 127.0.0.$n:0 --cores 2 2> h$n.log & done
for i in $(seq 100); do [ "$("$LOCKSTEP_BIN" hosts --json 2> /dev/null | grep -c '"up"')" = 2 ] && break; sleep .2; done
cap="memory = \"$(awk '/MemTotal/ { print int($2 * 0.6 / 1024) }' /proc/meminfo)MiB\""; [ "$CONTROL" = 1 ] && cap=
cat > node.py <<'E'
import socket, sys, time
me = int(sys.argv[1]); s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.bind(("", 7)); time.sleep(1); s.connect((f"node{1 - me}", 7))
for i in range(60000):
    if me: s.send(b"x"); s.recv(9)
    else: s.recv(9); s.send(b"x")
time.sleep(999)
E
for n in 1 2 3 4 5 6; do cat > e$n.toml <<E
fork_at = "60s"
[[member]]
name = "node"
count = 2
$cap
command = ["python3", "/node.py", "{index}"]
files = { "/node.py" = "node.py" }
[[member]]
name = "driver"
start = "60s"
command = ["echo", "$n"]
verdict = true
[[branch]]
name = "calm"
E
done
SECONDS=0; timeout 100 "$LOCKSTEP_BIN" run e?.toml --out out > log 2>&1; status=$?; tail -n 1 log
[ $status = 124 ] && { echo "six small episodes had not ended after 100 s"; exit 1; }
[ $status = 0 ] || { cat log; echo "harness: run exited $status"; exit 2; }
spread=$(python3 -c 'import glob, json; print(sum(len(set(json.load(open(f))["hosts"].values())) > 1 for f in glob.glob("out/*/report.json")))') || exit 2
echo "$spread of 6 episodes that use a few MiB were spread over two hosts, and the batch took $SECONDS s"; [ $spread = 0 ]
