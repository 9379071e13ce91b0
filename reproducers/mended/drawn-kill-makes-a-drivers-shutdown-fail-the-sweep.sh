#!/bin/bash
# Expects: a sweep passes though a random kill has a server off just as the driver shuts it down.
# CONTROL=1 has the driver ask for `kill`.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
stop=shutdown; [ "${CONTROL:-}" = 1 ] && stop=kill
cat > e.toml <<E
guest_faults = true
fork_at = "1s"
[[member]]
name = "node"
count = 2
command = ["sleep", "1000"]
[[member]]
name = "driver"
command = ["sh", "-ec", '''sleep 12; echo '$stop = "node0"' > /run/lockstep/fault; sleep 3; echo 'reboot = "node0"' > /run/lockstep/fault; sleep 60''']
verdict = true
[[sweep]]
count = 30
E
timeout 100 "$L" run e.toml > log 2>&1; code=$?
tail -1 log; echo "run exits with $code"
[ $code = 0 ] && exit 0
grep -q 'since the member was off' log && exit 1
cannot "another failure"
