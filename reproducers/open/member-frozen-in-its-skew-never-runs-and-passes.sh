#!/bin/bash
# Known issue: A member that is frozen for good within 5 ms after its start may never run its command, and the run passes.
# CONTROL=1 freezes it at 0s. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
at=1us; [ "$CONTROL" = 1 ] && at=0s
cat > e.toml <<END
member = [{ name = "s", command = ["sh", "-c", "echo up; exit 1"] }, { name = "v", verdict = true, command = ["sleep", "30"] }]
fault = [{ at = "$at", freeze = "s" }]
END
run e.toml; [ $code = 0 ] && [ ! -s out/e/s.stdout ] && { echo BUG; exit 1; }; echo right
