#!/bin/bash
# Known issue: A verdict member that runs `a & b & wait` passes though a fault's `TERM` killed `a` before its check, if `b` goes on or the script then runs another program.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
cat > d.py <<'END'
import json, time
time.sleep(30)
json.dump({"antithesis_assert": dict(assert_type="always", message="m", hit=True, must_hit=True, condition=False)}, open("/run/lockstep/assertions", "w"))
END
echo 'member = [{ name = "m", verdict = true, files = { "/d.py" = "d.py" }, command = ["sh", "-c", "python3 /d.py & sleep 60 & wait"] }]' > e.toml
[ "$CONTROL" = 1 ] || echo 'fault = [{ at = "5s", signal = { member = "m", process = "python3", signal = "TERM" } }]' >> e.toml
run e.toml
[ $code = 0 ] && { echo "BUG: passed without the first driver's check"; exit 1; }; echo right
