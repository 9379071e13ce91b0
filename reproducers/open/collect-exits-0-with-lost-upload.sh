#!/bin/bash
# Known issue: `collect` exits 0 though an upload is lost.
# Expects: `collect` names each lost or altered object "and then exits with 3" (docs/farm.md, "What is stored"; promises Q4, R3), so that exit code 0
# means that every folder can be replayed. One byte of a batch's upload is changed in the store before the batch is collected.
# CONTROL=1: nothing is changed.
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
lockstep run e.toml --batch night --out first > /dev/null || broken "the run failed"
object=$(find farm -path "*/v1/files/$(basename first/e/uploads/*.tar .tar)"); [ -f "$object" ] || broken "no object"
[ -n "${CONTROL:-}" ] || sed -i 's/a setting/a sitting/' "$object"
lockstep collect night --junit j.xml > /dev/null; code=$?
[ $code = 3 ] && { echo "collect exited 3"; exit 0; }
(unset LOCKSTEP_SERVER; lockstep replay out/e --out again > /dev/null); replay=$?
echo "collect exited $code, the report has $(grep -o '"not_replayable.*[a-z"]' out/e/report.json), and a replay of the folder exits $replay"
[ $code = 0 ] && [ $replay = 0 ] || exit 1
