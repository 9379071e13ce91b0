#!/bin/bash
# Known issue: A service that exits with an error less often than every two minutes passes, however often it does, if any fault stays in force.
# CONTROL=1 has no fault. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
cat > c.yaml <<'END'
services:
  app: {image: box, restart: always, network_mode: none, command: [sh, -c, 'sleep 150; echo panic; exit 2']}
  other: {image: box, command: sleep 1d}
  tests: {image: box, command: sleep 1800}
END
for fault in '{at = "1s", link = {from = "tests", to = "other", latency = "5ms"}}' '{at = "1s", kill = "other"}'; do
  [ "$CONTROL" = 1 ] && fault=
  printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.tests.verdict = true' "fault = [$fault]" > e.toml
  run e.toml --images images; [ $code = 1 ] || bad=1
done
exit $bad
