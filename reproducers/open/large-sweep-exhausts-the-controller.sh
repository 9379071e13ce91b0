#!/bin/sh
# Known issue: A large sweep exhausts the controller's memory, and again at each restart.
# Expects: a sweep within the stated limits (8 members, 10,000 branches, 20 faults each; 34 MB as JSON) takes memory in
# proportion to its size, and crashes no node (Q18, B8, L1). Here the leader makes several copies of all 10,000 branches
# for each trunk that it boots, so its memory grows with the farm's cores. With 32 cores and 3 GB it dies, and again at each
# restart, since the batch is durable. CONTROL=1 runs the same 10,000 branches as 200 episodes of 50.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT NO_PROXY=127.0.0.1
controller() { (ulimit -d 8000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
agent() { "$L" agent --name $1 --listen 127.0.0.1:0 --data $1 2>> $1.log & A=$!; P="$P $A"; }
up() { for _ in $(seq 50); do [ "$("$L" hosts --json 2> /dev/null | grep -c '"state":"up"')" = $1 ] && return; sleep 0.2; done; return 1; }
controller() { (ulimit -c 0; ulimit -d 3000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
controller
(ulimit -c 0; ulimit -d 6000000; exec "$L" agent --name a1 --listen 127.0.0.1:0 --data a1 --cores 32) 2> a1.log & P="$P $!"
up 1 || { echo "no farm"; exit 2; }
if [ "$CONTROL" = 1 ]; then files=200 count=50; else files=1 count=10000; fi
for n in $(seq $files); do cat > sweep$n.toml <<TOML
limit = "2h"
fork_at = "1s"
[[member]]
name = "node"
count = 7
command = ["sleep", "100000"]
[[member]]
name = "driver"
command = ["sleep", "1000"]
verdict = true
[[sweep]]
seed = $n
count = $count
faults = 20
TOML
done
timeout 30 "$L" run sweep*.toml --detach --batch sweep
[ $? = 2 ] && { echo "the sweep was refused before it started"; exit 0; }
deaths=0
for life in 1 2 3; do
    for _ in $(seq 40); do
        grep -q '^State:.[RSD]' /proc/$C/status 2> /dev/null || break
        peak=$(awk '/VmHWM/ { print int($2 / 1024) }' /proc/$C/status); sleep 0.5
    done
    grep -q '^State:.[RSD]' /proc/$C/status 2> /dev/null && break
    deaths=$((deaths + 1)); [ $life = 3 ] || controller
done
[ $deaths = 0 ] && { timeout 10 "$L" batches | grep -q sweep || exit 2; echo "the controller lived, and took $peak MiB at most"; exit 0; }
grep -q 'memory allocation' c.log || { tail -n 3 c.log; echo "the controller died of something else"; exit 2; }
echo "one sweep made the controller run out of 3 GB and abort in $deaths of its first 3 starts"; exit 1
