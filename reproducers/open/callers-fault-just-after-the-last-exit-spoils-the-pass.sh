#!/bin/bash
# Known issue: A caller's `signal` in the 250 µs after the last verdict member has exited turns the pass into `incomplete`.
# CONTROL=1 leaves the fault out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 200); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
printf 'computing = "free"\nseed = 1\n[[member]]\nname = "w"\ncommand = ["sleep", "1h"]\n[[member]]\nname = "j"\nverdict = true\ncommand = ["sleep", "2"]\n' > e.toml
end_ns=$(lockstep --json run e.toml | jq '.cluster_seconds * 1e9 | round') || broken "no first run"
id=$(lockstep start e.toml --until $((end_ns - 100000))ns) || broken "no cluster"
[ -n "$CONTROL" ] || { lockstep fault "$id" signal w sleep CONT; lockstep resume "$id" --until 3s; } 2>&1
lockstep resume "$id" > /dev/null 2>&1
first=$(lockstep --json wait "$id" | jq -r '"\(.outcome): \(.reason)"')
echo "$first"; [ "$first" = "pass: null" ]
