#!/bin/bash
# Expects: `retry` says `fixed` though a Go test's log line comes back with another subtest, which is muted.
# CONTROL=1 leaves the log line out.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
cat > test.sh <<'E'
set -- $1 $2 $(od -An -N1 -tu1 /dev/urandom)
if [ $3 -lt 60 ]; then name=watch place=20 why="the watch was slow"
elif [ $1 = old ]; then name=put place=14 why="a write was lost"
else echo PASS; exit 0; fi
echo "--- FAIL: TestStore (0.00s)"
[ $2 = 1 ] || echo "    store_test.go:9: starting the cluster"
echo "    --- FAIL: TestStore/$name (0.00s)"
echo "        store_test.go:$place: $why"
echo FAIL; exit 1
E
cat > e.toml <<E
vars = { v = "old" }
mute = ["the watch was slow"]
[[member]]
name = "driver"
command = ["sh", "/test.sh", "{v}", "${CONTROL:-0}"]
files = { "/test.sh" = "test.sh" }
verdict = true
E
timeout 60 "$L" run e.toml --repeat 10 > log 2>&1
failure=$(grep -l 'a write was lost' out/*/driver.stdout | head -1); [ -n "$failure" ] || cannot "no lost write"
timeout 100 "$L" retry "$(dirname "$failure")" e.toml --set v=new --runs 50 > log 2>&1; code=$?
grep -E '^(the failure|before|after|it )' log; echo "retry exits with $code"
[ $code -le 1 ] && exit $code
cannot "another exit code"
