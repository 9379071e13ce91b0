#!/bin/bash
# Known issue: `retry` of a sweep's branch that failed before the fork skips its drawn faults, and can say `fixed` though `run` still fails it.
# CONTROL=1 forks before the failure. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
fork=12s; [ "${CONTROL:-}" = 1 ] && fork=3s
cat > e.toml <<E
computing='free'
seed=1
date='2027-01-01T00:00:00Z'
vars={most=5}
fork_at='$fork'
fault=[{at='1s',disk={member='m',full=true}},{at='9s',disk={member='m'}}]
sweep=[{count=1,faults=1,members=['m'],actions=['full'],gap=['10s','11s'],lasting=['20s','21s']}]
member=[{name='m',verdict=true,command=['bash','-c','for n in \$(seq 70); do sleep 1; if echo > /f\$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done']}]
E
"$L" run e.toml > log 2>&1; [ $? = 1 ] || exit 2
"$L" run e.toml --set most=12 --out new > log 2>&1; [ $? = 1 ] || exit 2
"$L" retry out/e.sweep-0 e.toml --set most=12 --runs 4 > log 2>&1; retried=$?
tail -4 log
case $retried in 0) exit 1;; 1) exit 0;; *) exit 2;; esac
