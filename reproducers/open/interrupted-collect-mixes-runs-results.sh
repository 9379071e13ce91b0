#!/bin/bash
# Known issue: An interrupted `collect` mixes two runs' results.
# Expects: a later run replaces a folder's results, so a folder with a report.json holds one run's files (docs/commands.md; promise V12).
# A `collect` is interrupted while it saves a run's results. Another run then goes to the same folder. CONTROL=1: the first is not interrupted.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
cat > e.toml <<'END'
[vars]
work = "true"
[[member]]
name = "m"
command = ["sh", "-c", "mkdir /r; cd /r; {work}"]
results = ["/r"]
verdict = true
END
lockstep run e.toml --batch one --brief --out first --set work='echo corrupt > a-damage-report; head -c 400000000 /dev/zero > dump' > /dev/null || broken "no first run"
"$LOCKSTEP_BIN" collect one > /dev/null 2>&1 & caller=$!
for _ in $(seq 5000); do [ -e out/e/results/m/r/dump ] && break; sleep 0.001; done
[ -n "${CONTROL:-}" ] || kill -TERM $caller
wait $caller; [ -n "${CONTROL:-}" ] || [ ! -e out/e/report.json ] || broken "the interrupt came too late"
lockstep run e.toml --set work='echo fine > summary' > /dev/null || broken "no second run"
found=$(ls out/e/results/m/r | xargs)
[ "$found" = summary ] || { echo "the second run wrote only \`summary\`, and its finished folder has: $found"; exit 1; }
echo "the folder holds only the second run's results"
