#!/bin/bash
# Known issue: A verdict member that handles a fault's `HUP` by exiting with 0 passes, though its check never ran.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
signal=HUP; [ "$CONTROL" = 1 ] && signal=TERM
cat > e.toml <<END
fault = [{ at = "5s", signal = { member = "m", process = "sh", signal = "$signal" } }]
member = [{ name = "m", verdict = true, command = ["sh", "-c", "trap 'exit 0' HUP TERM; sleep 60 & wait; false"] }]
END
run e.toml
[ $code = 0 ] && { echo "BUG: passed with no check"; exit 1; }; echo right
