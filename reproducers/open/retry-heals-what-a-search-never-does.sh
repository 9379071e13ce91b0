#!/bin/bash
# Known issue: `retry` of a search's finding from before the fork borrows a written branch's undoing, and can say `fixed` though a new search still fails.
# CONTROL=1 has no written branch. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > e.toml <<'E'
computing='free'
seed=1
date='2027-01-01T00:00:00Z'
vars={most=5}
fork_at='20s'
fault=[{at='10s',disk={member='m',full=true}}]
member=[{name='m',verdict=true,command=['bash','-c','for n in $(seq 50); do sleep 1; if echo > /f$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done']},{name='db',command=['sleep','999']}]
E
[ "${CONTROL:-}" = 1 ] || echo "branch=[{name='x',fault=[{at='22s',disk={member='m'}}]}]" >> e.toml
"$L" search e.toml --first --for 3m --out old > log 2>&1; [ -d old/e.failure-1 ] || exit 2
"$L" search e.toml --first --for 3m --set most=20 --out new > log 2>&1; [ -d new/e.failure-1 ] || exit 2
"$L" retry old/e.failure-1 e.toml --set most=20 --runs 4 > log 2>&1; retried=$?
tail -4 log
case $retried in 0) exit 1;; 1) exit 0;; *) exit 2;; esac
