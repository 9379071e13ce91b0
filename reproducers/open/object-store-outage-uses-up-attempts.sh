#!/bin/sh
# Known issue: An outage of S3 uses up attempts, and ends in `cluster-failed`.
# Expects: "The object store is down: finished clusters wait on their hosts, and new ones stop being admitted", and a fault in the farm
# never changes a verdict (promises Q10 and B8). An episode is accepted, and then S3 refuses connections, before a host has its file.
# Each minute of that uses one of the episode's 30 attempts. By default the outage lasts 80 s, and the script looks for a used
# attempt. With OUTAGE=2100 (35 minutes) the episode ends as `cluster-failed`. CONTROL=1 leaves S3 up. It needs weed, socat and curl.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n $([ "$(id -u)" = 0 ] || echo -r) sh "$0"
T=$(mktemp -d); cd "$T" || exit 2; ip link set lo up || exit 2
trap 'exec 2>/dev/null; kill $A $C $P; kill -9 $W; wait; cd /; rm -rf "$T"' EXIT
# The network is its own, but weed names sockets in /tmp after its ports.
S3=$((10000 + $$ % 2000 * 10)); mkdir s3
export AWS_ACCESS_KEY_ID=farm AWS_SECRET_ACCESS_KEY=secret AWS_ALLOW_HTTP=true AWS_ENDPOINT=http://127.0.0.1:9000
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:7480 XDG_CACHE_HOME=$T/cache
weed mini -admin.ui=false -webdav=false -master.telemetry=false -ip=127.0.0.1 -ip.bind=127.0.0.1 -dir="$T/s3" -s3.port=$S3 \
    -filer.port=$((S3 + 1)) -master.port=$((S3 + 2)) -volume.port=$((S3 + 3)) -admin.port=$((S3 + 4)) -s3.port.iceberg=0 > w.log 2>&1 & W=$!
for _ in $(seq 60); do curl -sm 2 -o /dev/null -w '%{http_code}' -X POST 127.0.0.1:$((S3 + 1))/buckets/farm/ | grep -q 201 && break; sleep 0.5; done
for _ in $(seq 60); do curl -sm 2 -o /dev/null 127.0.0.1:$S3 && break; sleep 0.5; done
relay() { socat TCP-LISTEN:9000,fork,reuseaddr TCP:127.0.0.1:$S3 2> /dev/null & P=$!; }
relay; "$LOCKSTEP_BIN" controller --data c --objects s3://farm/objects 2> c.log & C=$!
sleep 1; echo data > data
printf '[[member]]\nname = "m"\ncommand = ["test", "-s", "/data"]\nfiles = { "/data" = "data" }\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --batch b --detach > /dev/null || exit 2
[ -n "$CONTROL" ] || kill $P $(cat /proc/$P/task/$P/children)
"$LOCKSTEP_BIN" agent --name a --data a 2> a.log & A=$!
[ -n "$CONTROL" ] || { sleep "${OUTAGE:-80}"; relay; }
timeout 100 "$LOCKSTEP_BIN" collect b | cut -c 1-200 | head -n 3
python3 -c '
import json, sys
report = json.load(open("out/e/report.json"))
print("once S3 was back, the episode had the outcome", report["outcome"], "after", report["attempts"], "of its 30 attempts")
sys.exit(report["outcome"] != "pass" or report["attempts"] > 1)'
