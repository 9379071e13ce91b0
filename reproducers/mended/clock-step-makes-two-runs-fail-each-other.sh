#!/bin/bash
# Expects: two commands that share a large upload both pass at their first attempt, though the machine's clock has stepped between their starts.
# CONTROL=1 has no step. A time namespace gives the second command the other `btime` that a step would, so the machine's clock is not touched.
L=$(realpath "$LOCKSTEP_BIN") || exit 2; unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT; export XDG_CACHE_HOME=$T/cache
step=1; [ -z "$CONTROL" ] || step=0
unshare -rT --boottime $step true || { echo "harness: needs time namespaces"; exit 2; }
mkdir data; head -c 2M /dev/urandom > data/big
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sh", "-ec", "sleep 6; test -s /data/big"]\nfiles = { "/data" = "data" }\nverdict = true\n' > e.toml
timeout 120 "$L" run e.toml -o one > one.log 2>&1 & A=$!
sleep 3
timeout 120 unshare -rT --boottime $step unshare --map-user=1000 --map-group=1000 "$L" run e.toml -o two > two.log 2>&1; two=$?
wait $A; one=$?
cat one.log two.log
[ $one$two = 00 ] && ! grep -q 'lost attempt' one.log two.log && exit 0
echo "BUG: two healthy runs of 6 s lost attempts, and exited with $one and $two (124: still going)"; exit 1
