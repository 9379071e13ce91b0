#!/bin/bash
# Known issue: A service that an outage has twice ended after over a minute "keeps exiting" at its next single error, though it had run well for longer than those runs.
# CONTROL=1 has no outage. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
fault='{at = "1s", kill = "db"}, {at = "310s", restart = "db"}'; [ "$CONTROL" = 1 ] && fault=
# It gives up on db after 100 s. Once it has had db for 150 s it exits a single time, and then runs for good.
cat > c.yaml <<'END'
services:
  db: {image: box, command: httpd -f -h /etc}
  app:
    image: box
    restart: on-failure
    command: [sh, -c, 'sleep 2; timeout 3 wget -qO/dev/null db/hostname || { sleep 100; exit 1; }; sleep 150; mkdir /once && exit 1; sleep 1d']
  tests: {image: box, command: [sh, -c, 'echo "{\"antithesis_setup\": {\"status\": \"complete\"}}" >> /run/antithesis/sdk.jsonl; sleep 1200']}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.tests.verdict = true' "fault = [$fault]" > e.toml
timeout 600 "$LOCKSTEP_BIN" run e.toml --images images > log 2>&1 && { echo right; exit 0; }
grep 'app keeps exiting' log || cannot "$(tail log)"; exit 1
