#!/bin/bash
# Known issue: A batch that is accepted while an empty folder stands in for `--objects` cannot go on once the real folder is renamed back over it.
# Only a mount is told from the folder that it hides. CONTROL=1 merges the two folders.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
start() { "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data data --objects "$T/objects" 2>> c.log & C=$!
    for _ in $(seq 120); do timeout 10 "$LOCKSTEP_BIN" batches > /dev/null 2>&1 && return; sleep 0.5; done; exit 2; }
stop() { kill $C; wait $C; }
submit() { printf '[[member]]\nname = "m"\ncommand = ["echo", "%s"]\nverdict = true\n' $1 > e.toml
    timeout 20 "$LOCKSTEP_BIN" run e.toml --batch $1 --detach > /dev/null; }
start; submit first || exit 2; stop
mv objects away
start; submit second || { echo "the batch was refused"; exit 0; }; stop
[ -z "$CONTROL" ] || cp -an objects/. away/
mv objects empty; mv away objects
start; "$LOCKSTEP_BIN" batches | tee list; ! grep -q 'cannot go on' list
