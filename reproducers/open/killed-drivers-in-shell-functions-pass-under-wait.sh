#!/bin/bash
# Known issue: A bare `wait` passes with its drivers killed by a fault, if they ran under a wrapper such as `xargs` or `make`, or in bash's background functions.
# CONTROL=1 starts the drivers directly. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
cat > d.py <<'END'
import json, time
time.sleep(30)
json.dump({"antithesis_assert": dict(assert_type="always", message="m", hit=True, must_hit=True, condition=False)}, open("/run/lockstep/assertions", "w"))
END
try() { script=$2; [ "$CONTROL" = 1 ] && script='python3 /d.py & python3 /d.py & wait'; echo "$script" > t.sh
  printf '%s\n' 'fault = [{ at = "5s", signal = { member = "m", process = "python3", signal = "TERM" } }]' \
    "member = [{ name = 'm', verdict = true, files = { '/d.py' = 'd.py', '/t.sh' = 't.sh' }, command = ['$1', '/t.sh'] }]" > e.toml
  run e.toml; [ $code = 0 ] && { echo "BUG: passed with every driver killed before its check: $1: $script"; bad=1; }; }
try bash 'w() { python3 /d.py; }; w & w & wait'
try bash '(sleep 1; python3 /d.py) & wait'
try bash 'set -m; python3 /d.py & wait'
try sh 'echo 1 2 | xargs -n1 -P2 python3 /d.py & wait'
exit $bad
