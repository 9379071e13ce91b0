#!/bin/bash
# Known issue: `logs --follow --until` drops lines of a spread cluster.
# Expects: `logs` gives output merged in cluster time, and --until leaves out only "lines from this cluster time on" (promise V15), also with
# --follow. One member prints 20,000 lines in its first second, and one on another host prints a line at 40 s. CONTROL=1: both are on one host.
HOSTS=2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
cat > e.toml <<END
spread = $([ -n "${CONTROL:-}" ] && echo 1 || echo 2)
[[member]]
name = "late"
command = ["sh", "-c", "sleep 40; echo late; sleep 1000"]
[[member]]
name = "early"
command = ["sh", "-c", "seq 20000; sleep 1000"]
END
for _ in $(seq 50); do [ "$(lockstep hosts | grep -cw up)" = 2 ] && break; sleep 0.1; done
id=$(lockstep start e.toml --until 60s) || broken "no cluster"
[ "$(lockstep logs $id --until 30s | wc -l)" = 20000 ] || broken "the lines are not there"
for _ in 1 2 3 4 5; do
    timeout 10 "$LOCKSTEP_BIN" logs $id --follow --until 30s > said; code=$?
    [ "$(wc -l < said)" = 20000 ] || { echo "logs --follow --until 30s gave $(wc -l < said) of the 20000 lines before 30 s, and exited $code"; exit 1; }
done
echo "it gave all 20000 lines"
