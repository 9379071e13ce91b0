#!/bin/sh
# Known issue: One unreadable object keeps the whole farm down.
# Expects: trouble with one batch's object strands only that batch, which says so (promise Q11), and the other batches can still be
# collected (Q4). The submission of one queued batch cannot be read: here for its mode, as after a restore by another user. A bad
# sector's EIO is the same to the controller. CONTROL=1 deletes that object instead.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
# Modes must count for the controller, as they do for the packaged one.
[ "$(id -u)" != 0 ] || PLAIN="setpriv --bounding-set -dac_override,-dac_read_search"
controller() { $PLAIN "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2>> c.log & C=$!; sleep 1; }
controller; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > e.toml
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\nverdict = true\n' > unlucky.toml
"$LOCKSTEP_BIN" run e.toml --batch done > /dev/null && "$LOCKSTEP_BIN" run unlucky.toml --batch other --detach > /dev/null || exit 2
kill $C; wait $C; OBJECT=$(grep -l unlucky c/objects/v1/files/*); [ -f "$OBJECT" ] || exit 2
if [ -n "$CONTROL" ]; then rm "$OBJECT"; else chmod 0 "$OBJECT"; fi
controller
timeout 90 "$LOCKSTEP_BIN" collect done --out again && { echo "the finished batch was collected"; exit 0; }
tail -n 1 c.log | cut -c 1-250
echo "for one unreadable object of another batch, the controller began and dropped $(grep -c 'no longer leading' c.log) terms, and collect of the finished batch failed"; exit 1
