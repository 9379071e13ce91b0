#!/bin/sh
# Known issue: One unreadable result hangs `collect`, which saves none of the others.
# Expects: `collect` "writes every result that is intact, names each that is lost or altered, and then exits with 3" (promise Q4).
# One object of one of 20 results cannot be read: here for its mode, as after a restore by another user. A bad sector's EIO is the same
# to the controller. CONTROL=1 deletes that object instead.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
# Modes must count for the controller, as they do for the packaged one.
[ "$(id -u)" != 0 ] || PLAIN="setpriv --bounding-set -dac_override,-dac_read_search"
$PLAIN "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2> c.log & C=$!
sleep 1; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 20 --batch b --out first > /dev/null || exit 2
OBJECT=$(find c/objects -name 'status*' | head -n 1); [ -f "$OBJECT" ] || exit 2
if [ -n "$CONTROL" ]; then rm "$OBJECT"; else chmod 0 "$OBJECT"; fi
mkdir out; timeout -s KILL 90 "$LOCKSTEP_BIN" collect b > collect.log 2>&1; code=$?; tail -n 2 collect.log
saved=$(find out -name report.json | wc -l)
[ "$saved" = 19 ] && [ $code = 3 ] && { echo "collect saved the 19 intact results, and exited with 3"; exit 0; }
echo "collect saved $saved of the 19 intact results, and $([ $code = 137 ] && echo 'still hung after 90 s' || echo "exited with $code")"; exit 1
