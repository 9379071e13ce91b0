#!/bin/sh
# Known issue: A drained host keeps taking a sweep's queued branches.
# Expects: `drain` lets a host "finish what it has, and give it nothing new" (promise O6). A sweep has 400 branches queued on one trunk,
# and both hosts have a replica of it. After one is drained, the other must get the rest of the queue.
# CONTROL=1 queues 400 plain episodes instead.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $B $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2> c.log & C=$!
sleep 1
"$LOCKSTEP_BIN" agent --name a --cores 1 --listen 127.0.0.1:0 --data a 2> a.log & A=$!
"$LOCKSTEP_BIN" agent --name b --cores 1 --listen 127.0.0.2:0 --data b 2> b.log & B=$!
sleep 1; [ -n "$CONTROL" ] || echo 'fork_at = "1s"' > e.toml
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "sleep 2; i=0; while [ $i -lt 30000 ]; do i=$((i + 1)); done"]\nverdict = true\n' >> e.toml
[ -n "$CONTROL" ] || for n in $(seq 400); do printf '[[branch]]\nname = "b%s"\n' $n; done >> e.toml
"$LOCKSTEP_BIN" run e.toml ${CONTROL:+--repeat 400} --batch s --detach > /dev/null || exit 2
count() { "$LOCKSTEP_BIN" batches s --json | grep -o "\"$1\":[0-9]*" | cut -d: -f2; }
for _ in $(seq 300); do [ "$(count passed)" -ge 40 ] && break; sleep 0.1; done
"$LOCKSTEP_BIN" drain a > /dev/null || exit 2
begun=$((400 - $(count queued))); [ $begun -lt 200 ] || exit 2
timeout 100 "$LOCKSTEP_BIN" collect s --brief > /dev/null || exit 2
on_a=$(cat out/*/report.json | grep -c '"m": "a"')
[ "$on_a" -le $begun ] && { echo "the drained host ran $on_a, of the $begun that had begun by then"; exit 0; }
echo "the drained host ran $on_a of 400, though only $begun had left the queue, on both hosts, when it was drained"; exit 1
