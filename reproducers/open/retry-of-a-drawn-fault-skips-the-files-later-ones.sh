#!/bin/bash
# Known issue: If a drawn fault caused a failure before the file's own faults began, `retry` never tries those, and can say `fixed` though `run` still fails that branch in the same way.
# Expects: `retry` agrees with `run`. CONTROL=1 has a whole fix, which both pass.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > e.toml <<'END'
computing='free'
vars={most=5}
seed=1
member=[{name='m',verdict=true,command=['bash','-c',' for n in $(seq 80); do sleep 1; if echo > /f$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done']}]
fork_at='0s'
fault=[{at='25s',disk={member='m',full=true}},{at='55s',disk={member='m'}}]
sweep=[{count=1,members=['m'],actions=['full'],gap=['1s','2s'],lasting=['7s','8s']}]
END
[ "$CONTROL" = 1 ] && most=40 || most=12
"$LOCKSTEP_BIN" run e.toml > log 2>&1; [ $? = 1 ] || exit 2
"$LOCKSTEP_BIN" run e.toml --set most="$most" --out new > log 2>&1; ran=$?
"$LOCKSTEP_BIN" retry out/e.sweep-0 e.toml --set most="$most" --runs 4; retried=$?
echo "run exited with $ran, and retry with $retried"
[ $ran -le 1 ] && [ $retried -le 1 ] || exit 2
[ $ran = $retried ]
