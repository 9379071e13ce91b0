#!/bin/sh
# Known issue: The same, with a second cause: a part that takes over 30 s always fails.
# Expects: a slow object store costs only time: the finished episode waits on its host until it is stored, and gets its verdict (promises
# Q10, B8 and Q1). The link to S3 carries 4 MB/s and never stalls, and the episode leaves 90 MB of results: 23 s of it.
# RATE=1.2e6 MEGABYTES=44 shows a second time-out, and RATE=30e6 REPEAT=8 shows episodes that share a fast link.
# CONTROL=1 has the link carry 8 MB/s. It needs weed and curl.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n $([ "$(id -u)" = 0 ] || echo -r) sh "$0"
T=$(mktemp -d); cd "$T" || exit 2; export TMPDIR="$T"; ip link set lo up || exit 2
trap 'exec 2>/dev/null; kill $A $C $P; kill -9 $W; wait; cd /; rm -rf "$T"' EXIT
# The network is its own, but weed names sockets in /tmp after its ports.
S3=$((10000 + $$ % 2000 * 10)); mkdir s3
export AWS_ACCESS_KEY_ID=farm AWS_SECRET_ACCESS_KEY=secret AWS_ALLOW_HTTP=true AWS_ENDPOINT=http://127.0.0.1:9000
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:7480 XDG_CACHE_HOME=$T/cache
weed mini -admin.ui=false -webdav=false -master.telemetry=false -ip=127.0.0.1 -ip.bind=127.0.0.1 -dir="$T/s3" -s3.port=$S3 \
    -filer.port=$((S3 + 1)) -master.port=$((S3 + 2)) -volume.port=$((S3 + 3)) -admin.port=$((S3 + 4)) -s3.port.iceberg=0 > w.log 2>&1 & W=$!
for _ in $(seq 60); do curl -sm 2 -o /dev/null -w '%{http_code}' -X POST 127.0.0.1:$((S3 + 1))/buckets/farm/ | grep -q 201 && break; sleep 0.5; done
for _ in $(seq 60); do curl -sm 2 -o /dev/null 127.0.0.1:$S3 && break; sleep 0.5; done
python3 - $S3 $([ -n "$CONTROL" ] && echo 8e6 || echo "${RATE:-4e6}") <<'RELAY' & P=$!
import asyncio, sys, time
port, rate, free_at, sent = int(sys.argv[1]), float(sys.argv[2]), 0, 0
async def copy(reader, writer, paced):
    global free_at, sent
    try:
        while data := await reader.read(32768):
            if paced:
                free_at, sent = max(free_at, time.monotonic()) + len(data) / rate, sent + len(data)
                if sent // 10**6 != (sent - len(data)) // 10**6: print(sent // 10**6, file=open("sent", "a"))
                await asyncio.sleep(free_at - time.monotonic())
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()
async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(copy(reader, far_writer, True), copy(far_reader, writer, False))
async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", 9000)).serve_forever()
asyncio.run(main())
RELAY
sleep 1; "$LOCKSTEP_BIN" controller --data c --objects s3://farm/objects 2> c.log & C=$!
sleep 1; "$LOCKSTEP_BIN" agent --name a --data a 2> a.log & A=$!
printf '[[member]]\nname = "m"\ncommand = ["dd", "if=/dev/urandom", "of=/data", "bs=1MB", "count=%s"]\nresults = ["/data"]\nverdict = true\n' ${MEGABYTES:=90} > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat "${REPEAT:-1}" --batch b --detach > /dev/null || exit 2
for second in $(seq "${PATIENCE:-80}"); do
    "$LOCKSTEP_BIN" batches b --json | grep -q '"passed":[1-9]' && { echo "the episode passed after $second s"; exit 0; }
    sleep 1
done
"$LOCKSTEP_BIN" batches b
echo "after ${PATIENCE:-80} s and $(tail -n 1 sent) MB sent to S3, no result of $MEGABYTES MB was stored, and no episode had a verdict"; exit 1
