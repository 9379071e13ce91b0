#!/bin/sh
# Known issue: After a cold restore, a search's reported failure is gone.
# Expects: on an older copy of the store "a search goes on from its latest snapshot" (docs/farm.md, Backups; promise O1).
# The embedded store is copied while its controller is stopped, which is the one safe way. The search then goes on, finds a failure and
# ends. After the copy is put back, the search must still have that failure. No agent runs then, so it cannot be found again.
# CONTROL=1 takes the copy while the controller runs, paused for that moment.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
controller() { "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2>> c.log & C=$!; sleep 1; }
cat > e.toml <<'EPISODE'
fork_at = "1s"
[[member]]
name = "server"
command = ["sh", "-c", "[ ! -e /booted ] && touch /booted && sync && sleep 1000"]
[[member]]
name = "driver"
command = ["sleep", "200"]
verdict = true
[[sweep]]
actions = ["kill"]
EPISODE
controller
"$LOCKSTEP_BIN" search e.toml --for 6s --batch s --detach > /dev/null || exit 2
sleep 2
if [ -n "$CONTROL" ]; then kill -STOP $C; cp c/store.redb backup; kill -CONT $C; else kill $C; wait $C; cp c/store.redb backup; controller; fi
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
timeout 80 "$LOCKSTEP_BIN" collect s --out before > before.log 2>&1; [ $? = 1 ] && [ -d before/e.failure-1 ] || exit 2
tail -n 1 before.log
kill $A $C; wait; cp backup c/store.redb; controller
timeout 30 "$LOCKSTEP_BIN" collect s --out after > after.log 2>&1; code=$?; tail -n 2 after.log
[ -f after/e.failure-1/report.json ] && { echo "the restored search still has its failure"; exit 0; }
echo "the restored search went on from the backup's snapshot, not its latest, and ended without the failure that it had reported (exit $code)"; exit 1
