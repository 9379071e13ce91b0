#!/bin/bash
# Expects: in `retry`, a mute that matches a member's name or Lockstep's own words mutes no other assertion.
# CONTROL=1 uses a longer pattern, which only the known failure has.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
cat > node.sh <<'E'
broke() { echo '{"antithesis_assert":{"assert_type":"'$1'","message":"'"$3"'","hit":true,"must_hit":'$2',"condition":false}}' > /run/lockstep/assertions; }
sleep 5
broke always true "no replica is unreachable"             # known, and muted
[ $1 = old ] && broke always true "no write is lost"      # mended
[ $1 = new ] && [ $(od -An -N1 -tu1 /dev/urandom) -lt 80 ] && broke reachability false "two leaders"   # the regression
sleep 1
E
pattern=unreachable; [ "${CONTROL:-}" = 1 ] && pattern="is unreachable"
cat > e.toml <<E
vars = { v = "old" }
mute = ["$pattern"]
[[member]]
name = "node"
command = ["sh", "/node.sh", "{v}"]
files = { "/node.sh" = "node.sh" }
verdict = true
E
timeout 60 "$L" run e.toml > log 2>&1
grep -q 'no write is lost' out/e/report.json || cannot "no lost write"
timeout 100 "$L" retry out/e e.toml --set v=new --runs 40 --json > said 2> log; code=$?
jq -e '.retry.after.failed_otherwise > 0' said > /dev/null || cannot "the regression did not show"
echo "the new programs had two leaders in $(jq .retry.after.failed_otherwise said) of 40 runs; retry says $(jq -r .retry.conclusion said), and exits with $code"
[ $code = 0 ] && exit 1
exit 0
