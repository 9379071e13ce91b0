#!/bin/bash
# Known issue: A service that was frozen, crashed or in its hook from its start until the verdict counts as started, if the run goes on for another's recovery.
# CONTROL=1 has no service to recover. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || exit 2
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
once='mkdir /once && exit 1;'; [ "$CONTROL" = 1 ] && once=; bad=0
try() {
  cat > c.yaml <<END
services:
  app: {image: box, restart: on-failure, command: [sh, -c, '$once sleep 1d']}
  x: {image: box, command: [sh, -c, 'echo x is up; sleep 1d'] $1}
  tests: {image: box, command: sleep 10}
END
  printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.tests.verdict = true' "$2" > e.toml
  rm -rf out; timeout 60 "$LOCKSTEP_BIN" run e.toml --images images > log 2>&1; code=$?; head -1 log; "$LOCKSTEP_BIN" logs out/e x | grep 'is up'
  if [ $code = 0 ]; then bad=1; else grep -q 'before x had started' log || exit 2; fi
}
try '' 'fault = [{at = "0s", freeze = "x"}]'
try '' 'fault = [{at = "0s", crash = "x"}]'
try ', post_start: [{command: [sleep, "30"]}]' ''
exit $bad
