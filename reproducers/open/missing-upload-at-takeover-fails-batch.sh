#!/bin/sh
# Known issue: One upload that is restored late fails every episode of its batch.
# Expects: "Objects are missing when a controller takes over: each batch that needs one says so, and goes on once it is back"
# (promises Q11 and B8). Here the controller starts while its objects are still being copied back: the small ones are there,
# and the episode's one large upload comes 10 s later. CONTROL=1 has it there from the start.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
controller() { "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c --objects "$T/objects" 2>> c.log & C=$!; sleep 1; }
controller
head -c 3000000 /dev/urandom > data
printf '[[member]]\nname = "m"\ncommand = ["test", "-s", "/data"]\nfiles = { "/data" = "data" }\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 200 --batch b --detach > /dev/null || exit 2
kill $C; wait $C
UPLOAD=$(find objects -type f -size +1000k); [ -f "$UPLOAD" ] || exit 2
[ -n "$CONTROL" ] || mv "$UPLOAD" later
controller
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
sleep 10; "$LOCKSTEP_BIN" batches b --json
[ -n "$CONTROL" ] || mv later "$UPLOAD"
for _ in $(seq 60); do "$LOCKSTEP_BIN" batches b --json | grep -q '"state":"finished"' && break; sleep 1; done
"$LOCKSTEP_BIN" batches b --json | grep -q '"passed":200' && { echo "all 200 episodes passed once the upload was back"; exit 0; }
"$LOCKSTEP_BIN" collect b --brief 2>&1 | head -n 3
lost=$("$LOCKSTEP_BIN" batches b --json | grep -o '"cluster_failed":[0-9]*' | cut -d: -f2)
echo "$lost of 200 accepted episodes ended for good as cluster-failed, in the 10 s before their upload was back"; exit 1
