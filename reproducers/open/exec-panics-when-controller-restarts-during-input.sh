#!/bin/sh
# Known issue: `exec` panics if the controller restarts during its input.
# Expects: when the leader dies, "`exec` and `forward` connections are cut", and the command exits with 3 and one error (promises V1, V2, C7).
# It must not panic. The controller is killed while `exec` is sending input, up to twenty times. CONTROL=1 gives `exec` no input.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache RUST_BACKTRACE=0
controller() { "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2>> c.log & C=$!; sleep 1.5; }
controller; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\nverdict = true\n' > e.toml
sleep 1; ID=$("$LOCKSTEP_BIN" start e.toml) || exit 2
for round in $(seq 20); do
    timeout 20 "$LOCKSTEP_BIN" exec "$ID" m -- sleep 100 < /dev/$([ -n "$CONTROL" ] && echo null || echo zero) 2> exec.log & X=$!
    sleep 1.5; kill -9 $C; wait $C 2> /dev/null; wait $X; code=$?
    [ $code = 3 ] || { grep . exec.log | head -n 2; echo "in round $round, exec exited with $code and not 3 when its controller was killed"; exit 1; }
    controller
done
echo "exec exited with 3 each time"
