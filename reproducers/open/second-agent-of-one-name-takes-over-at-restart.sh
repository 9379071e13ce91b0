#!/bin/sh
# Known issue: A second agent of one name takes over at a change of leader, and the first's clusters fail.
# Expects: clusters go on when the controller restarts or the leader changes (promises Q9 and Q10), and an agent whose name is taken
# is kept out. A second agent has the same name, as a machine cloned from one image has by default. It is refused, but keeps
# trying. The controller is restarted up to eight times. CONTROL=1 gives the second agent its own name.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $B $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
controller() { "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2>> c.log & C=$!; sleep 2; }
controller; "$LOCKSTEP_BIN" agent --name debian --listen 127.0.0.1:0 --data a 2> a.log & A=$!
sleep 1; printf '[[member]]\nname = "m"\ncommand = ["sleep", "100"]\nverdict = true\n' > e.toml
ID=$("$LOCKSTEP_BIN" start e.toml --until 1s) || exit 2
"$LOCKSTEP_BIN" agent --name debian$CONTROL --listen 127.0.0.2:0 --data b 2> b.log & B=$!
sleep 2; tail -n 1 b.log
for round in 1 2 3 4 5 6 7 8; do
    kill $C; wait $C; controller
    "$LOCKSTEP_BIN" status "$ID" > status || exit 2
    grep -q paused status && continue
    head -n 1 status; tail -n 1 a.log
    echo "restart $round of the controller failed a paused cluster, whose agent never stopped: the refused agent took its name"; exit 1
done
echo "the cluster outlived every restart"
