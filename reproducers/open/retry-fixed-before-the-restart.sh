#!/bin/sh
# Known issue: `retry` says `fixed` though no run reached the restart that shows the bug.
# Expects: `retry` exits 3 (`no_verdict`) if runs of the new programs "ended before the last fault" (docs/search.md; S10;
# B9: a pass means that every planned fault happened). The server fails when it is restarted after a power loss. The new
# programs have the same server, but the driver is done sooner, so the restart never comes. `run` calls that incomplete.
# CONTROL=1: the driver takes as long as before.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > e.toml <<'E'
[vars]
work = 60
[[member]]
name = "server"
command = ["sh", "-c", "[ -e /pid ] && { echo stale pid file; exit 7; }; touch /pid; sync; sleep 999"]
[[member]]
name = "driver"
command = ["sleep", "{work}"]
verdict = true
[[fault]]
at = "20s"
kill = "server"
[[fault]]
at = "50s"
restart = "server"
E
"$LOCKSTEP_BIN" run e.toml > run.log 2>&1
grep -q 'server exited with 7' run.log || { cat run.log; echo "the episode did not fail as planned"; exit 2; }
work_s=45; [ "$CONTROL" = 1 ] && work_s=60
"$LOCKSTEP_BIN" retry out/e e.toml --set work=$work_s > retry.log 2>&1; code=$?
tail -6 retry.log
case $code in
    0) echo "retry called the bug fixed, though no run of the new programs got to the restart that shows it"; exit 1;;
    1|3) echo "retry exited $code, and did not call it fixed"; exit 0;;
    *) echo "retry exited $code"; exit 2;;
esac
