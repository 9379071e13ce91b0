#!/bin/bash
# Known issue: A partition, link or throttle that lasts only while its member is off, or a `STOP` that is undone at once, counts as having acted.
# A partition, a link fault or a throttle that begins and ends while its member is off changes nothing, yet the run passes with no notice. So does a STOP that a CONT ends at the same instant.
# A freeze, a crash or a disk fault in the same place gives `incomplete`, and a freeze that is thawed at once is refused.
# CONTROL=1 puts a freeze in each place.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
shows=0
try() {
    [ "${CONTROL:-}" = 1 ] && set -- "$1" 'freeze = "a"' "$3" 'thaw = "a"'
    cat > e.toml <<E
fault = [{ at = "5s", kill = "a" }, { at = "$1", $2 }, { at = "$3", $4 }, { at = "20s", restart = "a" }]
member = [{ name = "a", command = ["sleep", "100"] }, { name = "b", command = ["sleep", "30"], verdict = true }]
E
    timeout 60 "$L" run e.toml > log 2>&1; code=$?
    [ $code -le 2 ] || cannot "run exited with $code"
    echo "$2: exit $code"; [ $code = 0 ] && shows=1
}
try 10s 'partition = [["a"], ["b"]]' 15s 'heal = true'
try 10s 'link = { from = "a", to = "b", loss = 0.5 }' 15s 'link = { from = "a", to = "b" }'
try 10s 'throttle = { member = "a", by = 10 }' 15s 'throttle = { member = "a", by = 1 }'
try 25s 'signal = { member = "a", process = "sleep", signal = "STOP" }' 25s 'signal = { member = "a", process = "sleep", signal = "CONT" }'
exit $shows
