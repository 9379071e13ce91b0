#!/bin/bash
# Known issue: `retry` of a failure that came before its fork says `fixed` though that branch's own faults fail the new programs in a new way, or in the old way if it is late among many branches.
# Kind: false pass. Promise: docs/search.md, `fails_otherwise`, and "Its own faults are tried too". Every time.
# Cause: The branch's faults run only as shifts, and `hear_of_shift` (crates/farm/search/src/retry/mod.rs:300) drops any other failure.
# CONTROL=1 forks before the failure. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > app.sh <<'E'
for n in $(seq 50); do
    sleep 1
    if echo 2> /dev/null > "/f$n"; then
        ((bad)) && { echo "writes were lost in the recovery"; exit 7; }
    elif ((++bad >= 5)) && [ "$1" = old ]; then
        echo "gave up on the disk"; exit 1
    fi
done
exit 0
E
fork=20s; [ "${CONTROL:-}" = 1 ] && fork=12s
cat > e.toml <<E
computing='free'
seed=1
vars={v='old'}
fork_at='$fork'
fault=[{at='10s',disk={member='m',full=true}}]
branch=[{name='freed',fault=[{at='35s',disk={member='m'}}]}]
member=[{name='m',verdict=true,command=['bash','/app.sh','{v}'],files={'/app.sh'='app.sh'}}]
E
"$L" run e.toml > log 2>&1; [ $? = 1 ] || exit 2
"$L" run e.toml --branch freed --set v=new --out new > log 2>&1; [ $? = 1 ] || exit 2
"$L" retry out/e.freed e.toml --set v=new --runs 4 > log 2>&1; retried=$?
tail -4 log
case $retried in 0) exit 1;; 1) exit 0;; *) exit 2;; esac
