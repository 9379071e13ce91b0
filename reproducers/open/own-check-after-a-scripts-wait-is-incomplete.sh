#!/bin/bash
# Known issue: A driver that checks by itself, within a second after its shell has waited for a job that a fault killed, is `incomplete` unless it makes an assertion.
# CONTROL=1 runs the job in the foreground. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
try() { printf '%s\n' 'fault = [{ at = "5s", signal = { member = "m", process = "tail", signal = "KILL" } }]' \
    "member = [{ name = 'm', verdict = true, command = [$1, '-c', '$2'] }]" > e.toml
  run e.toml; [ $code = 0 ] || { echo "BUG: $1 $2"; bad=1; }; }
job='&'; [ "$CONTROL" = 1 ] && job=';'
try "'python3'" "import os; os.system(\"tail -f /dev/null $job wait\"); assert open(\"/etc/hosts\").read()"
exit $bad
