#!/bin/sh
# Known issue: `retry` says `fixed` though the signal found no process.
# Expects: `retry` does not say `fixed` for runs in which the failure's fault never happened (S10; B9 and V4: a pass means
# that every planned fault happened). The new programs have the same bug, but their worker has another name, so the `signal`
# finds no process in any run. `run` calls such a run incomplete. `retry` counts it as a pass, and shows no notice.
# CONTROL=1: the worker keeps its name.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > server.sh <<'E'
# A supervisor. A worker that is killed leaves its lock behind, and then none can start.
cp /bin/sleep /tmp/$1
while :; do
    [ -e /tmp/lock ] && { echo "stale lock"; exit 7; }
    touch /tmp/lock; /tmp/$1 1000 && rm /tmp/lock
done
E
cat > e.toml <<'E'
[vars]
worker = "worker"
[[member]]
name = "server"
command = ["sh", "/server.sh", "{worker}"]
files = { "/server.sh" = "server.sh" }
[[member]]
name = "driver"
command = ["sleep", "60"]
verdict = true
[[fault]]
at = "20s"
signal = { member = "server", process = "worker", signal = "KILL" }
E
"$LOCKSTEP_BIN" run e.toml > run.log 2>&1
grep -q 'server exited with 7' run.log || { cat run.log; echo "the episode did not fail as planned"; exit 2; }
name=worker-v2; [ "$CONTROL" = 1 ] && name=worker
"$LOCKSTEP_BIN" retry out/e e.toml --set worker=$name > retry.log 2>&1; code=$?
tail -6 retry.log
case $code in
    0) echo "retry called the bug fixed, though the signal found no process in any run of the new programs"; exit 1;;
    1|3) echo "retry exited $code, and did not call it fixed"; exit 0;;
    *) echo "retry exited $code"; exit 2;;
esac
