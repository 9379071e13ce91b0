#!/bin/bash
# Known issue: If a trunk fails before one of its own later faults, which its branches undo, `retry` runs that fault with no undoing, and says `still_fails` of a fix that `run` passes.
# Expects: `retry` agrees with `run`. CONTROL=1 has the trunk undo that fault itself.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
[ "$CONTROL" = 1 ] && undoing="{ at = '19s', disk = { member = 'm' } },"
cat > e.toml <<END
computing = 'free'
vars = { most = 5 }
seed = 1
fork_at = '20s'
fault = [{ at = '1s', disk = { member = 'm', full = true } }, { at = '9s', disk = { member = 'm' } },
    { at = '15s', disk = { member = 'm', full = true } }, $undoing]
branch = [{ name = 'x', fault = [{ at = '22s', disk = { member = 'm' } }] }]
member = [{ name = 'm', verdict = true, command = ['bash', '-c',
    'for n in \$(seq 60); do sleep 1; if echo > /f\$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done'] }]
END
"$LOCKSTEP_BIN" run e.toml > log 2>&1; [ $? = 1 ] || exit 2
"$LOCKSTEP_BIN" run e.toml --set most=12 --out new > log 2>&1 || exit 2
"$LOCKSTEP_BIN" retry out/e.x e.toml --set most=12 --runs 4; retried=$?
[ "$retried" -le 1 ] || exit 2
exit "$retried"
