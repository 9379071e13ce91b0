#!/bin/bash
# Expects: "a slow reader slows the writer, for any time" (docs/how-to/fork.md, "Holds"), behind a proxy that cuts silent replies and leaves WebSockets alone.
# This proxy cuts each lifeline as soon as its reply has begun. The reader waits until Linux probes the shut window seldom, which needs ss.
LOCKSTEP_BIN=$(realpath "$(command -v "${LOCKSTEP_BIN:-lockstep}")") || exit 2
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $PROXY $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --new-farm "$(date -I)" --hosts 1 --listen 127.0.0.1:0 --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 200); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start: $(cat up.log)"
cat > proxy.py <<'END'
import asyncio, sys
port = int(sys.argv[1].rstrip("/").rsplit(":", 1)[1])
async def serve(down_in, down_out):
    up_in, up_out = await asyncio.open_connection("127.0.0.1", port)
    is_lifeline = False
    async def requests():
        nonlocal is_lifeline
        while data := await down_in.read(65536):
            is_lifeline |= data.startswith(b"GET /v1/lifelines/")
            up_out.write(data); await up_out.drain()
    async def replies():
        while data := await up_in.read(65536):
            down_out.write(data); await down_out.drain()
            if is_lifeline:
                return print("cut", file=sys.stderr, flush=True)
    tasks = [asyncio.create_task(requests()), asyncio.create_task(replies())]
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    [task.cancel() for task in tasks]; await asyncio.gather(*tasks, return_exceptions=True)
    up_out.close(); down_out.close()
async def main():
    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True); await server.serve_forever()
asyncio.run(main())
END
python3 proxy.py "$LOCKSTEP_SERVER" > port 2> cuts & PROXY=$!
for _ in $(seq 100); do [ -s port ] && break; sleep 0.1; done; [ -s port ] || broken "no proxy"
printf '[[member]]\nname = "m"\ncommand = ["sleep", "3000"]\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
pause() {
    is_seldom() { ss -Htnoi "sport = :${LOCKSTEP_SERVER##*:}" | grep -A1 persist | grep -Eq 'backoff:([6-9]|[1-9][0-9])'; }
    for _ in $(seq 900); do is_seldom && { touch shut; sleep 5; return; }; sleep 0.1; done
}
{ LOCKSTEP_SERVER=http://127.0.0.1:$(cat port) timeout 200 "$LOCKSTEP_BIN" exec $id m -- head -c 60000000 /dev/zero < /dev/null; echo $? > code; } | { pause; wc -c > got; }
[ -e shut ] && grep -q cut cuts || broken "the window did not shut, or no lifeline was cut"
echo "exit $(cat code), $(cat got) of 60000000 bytes"
[ "$(cat code) $(cat got)" = "0 60000000" ]
