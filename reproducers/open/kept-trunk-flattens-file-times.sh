#!/bin/sh
# Known issue: On a kept trunk a late member's files all get one time, so a stale build passes.
# Expects: an episode gets the same verdict from a kept trunk as from a fresh boot (F7: a kept trunk is never stale), and a
# member's `files` keep their times, to the second (docs/replay.md). The late driver runs `make` and then its check. Since the
# trunk was booted, the check was built and then its source was edited to fail. From the kept trunk both files have the
# trunk's date, so `make` does nothing and the old check passes.
# CONTROL=1: the second run has --fresh.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
trap 'exec 2> /dev/null; kill $UP; wait; cd /; rm -rf "$work"' EXIT
mkdir app; printf 'check: check.in\n\tcp check.in check\n' > app/Makefile; echo 'exit 0' > app/check.in
cat > e.toml <<'E'
fork_at = "10s"
[[member]]
name = "server"
command = ["sleep", "999"]
[[member]]
name = "driver"
start = "10s"
working_dir = "/app"
command = ["sh", "-c", "stat -c '%n %Y' check*; make && sh check"]
files = { "/app" = "app" }
verdict = true
[[branch]]
name = "calm"
E
"$LOCKSTEP_BIN" up --hosts 1 --data farm --listen 127.0.0.1:0 > up.log 2>&1 & UP=$!
for i in $(seq 100); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up' && break; sleep .2; done
"$LOCKSTEP_BIN" run e.toml --out first || exit 2
sleep 1.1; cp app/check.in app/check; sleep 2.1; echo 'exit 1' > app/check.in; sleep 2.1
fresh=; [ "$CONTROL" = 1 ] && fresh=--fresh
"$LOCKSTEP_BIN" run e.toml --out second $fresh > run.log; code=$?
cat second/e.calm/driver.stdout
[ $code = 1 ] && { echo "the edited check was built, and failed"; exit 0; }
[ $code = 0 ] || { echo "run exited $code"; exit 2; }
echo "the episode passed from a kept trunk with an old build of its check, and fails from a fresh boot"; exit 1
