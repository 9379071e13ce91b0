#!/bin/sh
# Known issue: Two farms on one object store delete each other's results.
# Expects: results stay for their farm's `--retention`, 7 days here (promise Q5), and a controller on another store "never deletes
# the objects that no key names" (O1). Two farms were given one `--objects` folder, and the second keeps its own results for
# a short time. Any retention under about 8 minutes does it. CONTROL=1 gives the second farm a folder of its own.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C $D; wait; cd /; rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port)
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c --objects "$T/objects" 2> c.log & C=$!
sleep 1; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$(port) --data d --objects "$T/objects$CONTROL" --retention 10s > d.log 2>&1 & D=$!
sleep 4; kill -0 $D 2> /dev/null || { tail -n 1 d.log; echo "the second farm refused the folder"; exit 0; }
printf '[[member]]\nname = "m"\ncommand = ["echo", "confirmed"]\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 5 --batch b > /dev/null || exit 2
sleep 20
"$LOCKSTEP_BIN" collect b --out again > collect.log 2>&1 && { echo "all 5 results are still there"; exit 0; }
head -n 2 collect.log; grep -h 'another store' d.log
echo "20 s after they were confirmed, the other farm's controller had deleted results that were to stay for 7 days"; exit 1
