#!/bin/bash
# Known issue: If `shrink` has dropped all of the file's own faults and kept a drawn one, `retry` never tries them together again, and can say `fixed` though `run` still fails. Retry the run from before the shrink too.
# CONTROL=1 does so.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > e.toml <<'E'
computing='free'
seed=1
vars={most=12}
fork_at='12s'
fault=[{at='40s',disk={member='m',full=true}},{at='49s',disk={member='m'}}]
sweep=[{count=1,faults=1,actions=['freeze'],members=['m'],gap=['1s','1s'],lasting=['28s','30s']}]
member=[{name='m',verdict=true,command=['bash','-c','t=0; while ((SECONDS < 100)); do sleep 1; ((SECONDS - t < {most})) || exit 1; echo 2>/dev/null > /f$SECONDS && t=$SECONDS; done']}]
E
"$L" run e.toml; [ $? = 1 ] || exit 2
"$L" shrink out/e.sweep-0 --out small || exit 2
"$L" run e.toml --set most=34 --out new; [ $? = 1 ] || exit 2
from=small; [ "${CONTROL:-}" = 1 ] && from=out
"$L" retry $from/e.sweep-0 e.toml --set most=34 --runs 4
case $? in 0) exit 1;; 1) exit 0;; *) exit 2;; esac
