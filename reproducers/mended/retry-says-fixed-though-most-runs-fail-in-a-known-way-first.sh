#!/bin/bash
# Expects: `retry` does not say `fixed` if a muted failure now ends most runs before they reach the bug.
# CONTROL=1 leaves the earlier failure out, and retry says `still_fails`.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
cat > driver.sh <<'E'
sleep 5
[ $(od -An -N1 -tu1 /dev/urandom) -lt 180 ] || exit 0    # the election was quick
[ $1 = new ] && { echo "timed out waiting for a leader"; exit 1; }
echo "a write was lost"; exit 1
E
cat > e.toml <<'E'
vars = { v = "old" }
mute = ["timed out waiting for a leader"]
[[member]]
name = "driver"
command = ["sh", "/driver.sh", "{v}"]
files = { "/driver.sh" = "driver.sh" }
verdict = true
E
v=new; [ "${CONTROL:-}" = 1 ] && v=same
timeout 60 "$L" run e.toml --repeat 12 > log 2>&1
failure=$(grep -l 'a write was lost' out/*/driver.stdout | head -1); [ -n "$failure" ] || cannot "no lost write"
timeout 100 "$L" retry "$(dirname "$failure")" e.toml --set v=$v --runs 100 --json > said 2> log; code=$?
[ $code = 0 ] || [ $code = 1 ] || [ $code = 3 ] || cannot "retry exited with $code"
jq -r '.retry | "old: \(.before.failed) of 100 failed; new: \(.after.failed_otherwise) failed in the known way, \(.after.passed) passed; retry says \(.conclusion)"' said
[ $code = 0 ] && exit 1
exit 0
