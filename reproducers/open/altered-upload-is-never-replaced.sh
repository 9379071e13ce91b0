#!/bin/bash
# Known issue: An altered upload is never replaced by a good one.
# Expects: a member's files are right whatever the store holds, and a fault in the farm costs only time (promises Q15, B8). One byte of a stored
# upload is changed on the store's disk, and the agent loses its cache. The caller still has the good files. A first run may fail for that,
# but a later `run` must send them again, and pass. CONTROL=1: the object is deleted, and not changed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
mkdir app; echo "a setting of the program" > app/config
printf '[[member]]\nname = "m"\ncommand = ["cat", "/app/config"]\nfiles = { "/app" = "app" }\nverdict = true\n' > e.toml
lockstep run e.toml > /dev/null || broken "the first run failed"
digest=$(basename out/e/uploads/*.tar .tar); object=$(find farm -path "*/v1/files/$digest"); [ -f "$object" ] || broken "no object"
kill $FARM; wait $FARM
if [ -n "${CONTROL:-}" ]; then rm "$object"; else sed -i 's/a setting/a sitting/' "$object"; fi
find farm -name "*$digest*" ! -path '*/v1/files/*' -prune -exec rm -rf {} +; rm -f farm/env
"$LOCKSTEP_BIN" up --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
for try in 1 2 3; do
    timeout 30 "$LOCKSTEP_BIN" run e.toml > said 2>&1; code=$?
    [ $code = 0 ] && { echo "run $try passed"; exit 0; }
done
echo "three runs in a row exited $code, though the caller's files are good: $(sed -n 2p said | cut -c1-200)"; exit 1
