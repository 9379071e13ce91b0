#!/bin/bash
# Expects: `retry` does not say `fixed` of runs that are untried, since a driver's reboot has not happened by the verdict.
# CONTROL=1 generates the fault for another member. The same runs are then `incomplete`, and retry says `no_verdict`.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
member=server; [ "${CONTROL:-}" = 1 ] && member=other
cat > e.toml <<E
vars = { v = "old" }
guest_faults = true
fork_at = "1s"
[[member]]
name = "server"
command = ["sh", "-c", '[ -e /pid ] && { echo "stale pid file"; exit 1; }; : > /pid; [ {v} = new ] && trap "" TERM; sleep 1000']
[[member]]
name = "other"
command = ["sleep", "1000"]
[[member]]
name = "driver"
command = ["sh", "-c", '''sleep 50; echo 'reboot = "server"' > /run/lockstep/fault; sleep 30''']
verdict = true
[[sweep]]
count = 1
actions = ["freeze"]
members = ["$member"]
E
timeout 60 "$L" run e.toml > log 2>&1
[ "$(jq -r .outcome out/e.sweep-0/report.json)" = fail ] || cannot "it did not fail"
timeout 60 "$L" run e.toml --set v=new --out new > log 2>&1
timeout 100 "$L" retry out/e.sweep-0 e.toml --set v=new --runs 6 --json > said 2> log; code=$?
[ $code = 0 ] || [ $code = 3 ] || cannot "retry exited with $code"
echo "run says $(jq -r .outcome new/e.sweep-0/report.json); retry says $(jq -r .retry.conclusion said), with $(jq .retry.after.passed said) passed, and exits with $code"
[ $code = 0 ] && exit 1
exit 0
