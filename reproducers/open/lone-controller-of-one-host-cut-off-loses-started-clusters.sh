#!/bin/bash
# Known issue: The only controller of a farm of one host, if it is cut off for 10 s, fences that host and loses its callers' clusters, unless one has an owner that is cut off too.
# CONTROL=1 leaves the cut out.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); RELAY=$(port)
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$RELAY XDG_CACHE_HOME=$T/cache
python3 - "$RELAY" "$PORT" 2> /dev/null <<'RELAY' & R=$!
import asyncio, sys
async def pipe(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
    finally:
        writer.close()
async def relay(reader, writer):
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", sys.argv[2])
        await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
    finally:
        writer.close()
async def main():
    await (await asyncio.start_server(relay, "127.0.0.1", sys.argv[1])).serve_forever()
asyncio.run(main())
RELAY
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data data 2> c.log &
"$LOCKSTEP_BIN" agent --name a --data a --listen 127.0.0.1:0 2> a.log &
is_up() { for _ in $(seq 120); do timeout 20 "$LOCKSTEP_BIN" hosts --json 2> /dev/null | grep -q '"state":"up"' && return; sleep 0.5; done; exit 2; }
is_up
printf '[[member]]\nname = "m"\ncommand = ["sleep", "1d"]\n' > e.toml
id=$(timeout 60 "$LOCKSTEP_BIN" start e.toml --until 10s) || exit 2
if [ -z "$CONTROL" ]; then
    kill -STOP $R
    for _ in $(seq 60); do grep -q 'host lost' c.log && break; sleep 0.5; done
    kill -CONT $R
fi
is_up
state=$(timeout 60 "$LOCKSTEP_BIN" status "$id" --json | jq -r .state); echo "the cluster is $state"
[ -n "$state" ] || exit 2; [ "$state" = paused ]
