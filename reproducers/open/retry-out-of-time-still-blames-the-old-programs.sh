#!/bin/bash
# Known issue: If time is up before about three runs of the old programs have ended, `retry` wrongly says that they failed too seldom.
# Needs luck: it rests on real time, since the retry's time must be up before its runs end.
# CONTROL=1 gives it time. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
L=$(realpath "${LOCKSTEP_BIN:?}"); unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > e.toml <<'E'
vars={code=1}
warp='off'
member=[{name='m',verdict=true,command=['bash','-c','sleep 2; exit {code}']}]
E
time=1s; [ "${CONTROL:-}" = 1 ] && time=1m
"$L" run e.toml > log 2>&1; [ $? = 1 ] || exit 2
"$L" retry out/e e.toml --set code=0 --runs 4 --for $time > log 2>&1
tail -5 log
grep -q '^before: ' log || exit 2
! grep -q 'too seldom' log
