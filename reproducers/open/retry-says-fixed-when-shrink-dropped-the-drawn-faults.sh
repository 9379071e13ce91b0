#!/bin/bash
# Known issue: If `shrink` dropped all of a branch's drawn faults, `retry` tries none, and can say `fixed` though `run` still fails that branch.
# CONTROL=1 retries the run from before the shrink. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > e.toml <<'E'
computing='free'
seed=1
date='2027-01-01T00:00:00Z'
vars={most=5}
fork_at='0s'
fault=[{at='1s',disk={member='m',full=true}},{at='9s',disk={member='m'}}]
sweep=[{count=1,faults=1,members=['m'],actions=['full'],gap=['12s','13s'],lasting=['15s','16s']}]
member=[{name='m',verdict=true,command=['bash','-c','for n in $(seq 50); do sleep 1; if echo > /f$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done']}]
E
"$L" run e.toml > log 2>&1; [ $? = 1 ] || exit 2
"$L" shrink out/e.sweep-0 --out small > log 2>&1 || exit 2
"$L" run e.toml --set most=12 --out new > log 2>&1; [ $? = 1 ] || exit 2
from=small; [ "${CONTROL:-}" = 1 ] && from=out
"$L" retry $from/e.sweep-0 e.toml --set most=12 --runs 4 > log 2>&1; retried=$?
tail -4 log
case $retried in 0) exit 1;; 1) exit 0;; *) exit 2;; esac
