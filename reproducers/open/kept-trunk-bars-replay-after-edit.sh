#!/bin/sh
# Known issue: On a kept trunk, an edit before the run bars its replay.
# Expects: a result from a kept trunk replays from boot, as one from a fresh boot does (F8; B8, B10). Between two runs on a
# farm that stays up, a host file is edited that only the late driver reads. The trunk is rightly kept. The second run's
# report then says that the file "changed on its host while it ran", which it did not, and its replay is refused.
# CONTROL=1: the second run has --fresh.
# It changes host files only in a mount namespace of its own.
[ -n "$INSIDE" ] || { flags=-m; [ "$(id -u)" = 0 ] || flags=-rm; INSIDE=1 exec unshare $flags "$0"; }
mount -t tmpfs -o mode=755 tmpfs /usr/src || exit 2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
trap 'exec 2> /dev/null; kill $UP; wait; cd /; rm -rf "$work"' EXIT
mkdir /usr/src/checks; echo 'echo first' > /usr/src/checks/check.sh; sleep .1
cat > e.toml <<'E'
fork_at = "10s"
[[member]]
name = "server"
command = ["sleep", "999"]
[[member]]
name = "driver"
start = "10s"
command = ["sh", "/usr/src/checks/check.sh"]
verdict = true
[[branch]]
name = "calm"
E
"$LOCKSTEP_BIN" up --hosts 1 --data farm --listen 127.0.0.1:0 > up.log 2>&1 & UP=$!
for i in $(seq 100); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up' && break; sleep .2; done
"$LOCKSTEP_BIN" run e.toml --out first || exit 2
echo 'echo second; exit 1' > /usr/src/checks/check.sh; sleep 2
fresh=; [ "$CONTROL" = 1 ] && fresh=--fresh
"$LOCKSTEP_BIN" run e.toml --out second $fresh > run.log
grep -qx second second/e.calm/driver.stdout || { cat run.log; echo "the second run did not use the new file"; exit 2; }
grep '"not_replayable"' second/e.calm/report.json
"$LOCKSTEP_BIN" replay second/e.calm > replay.log 2>&1; code=$?
head -2 replay.log
[ $code = 1 ] && { echo "the failure replayed"; exit 0; }
grep -q 'while it ran' replay.log || { echo "the replay exited $code for another reason"; exit 2; }
echo "a failure from a kept trunk cannot be replayed, for a file that was edited before its run began"; exit 1
