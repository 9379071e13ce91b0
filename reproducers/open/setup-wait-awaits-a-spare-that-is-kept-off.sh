#!/bin/bash
# Known issue: With a `duration` and no `setup_complete`, a service that a `kill` keeps from starting makes the run time out.
# CONTROL=1 leaves the kill out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
cat > c.yaml <<'END'
services:
  app: {image: box, restart: on-failure, command: [sh, -c, 'test -e /tmp/x && exec sleep 1d; touch /tmp/x; exit 1']}
  spare: {image: box, command: sleep 1d}
  tests: {image: box, command: sleep 10}
END
fault='fault = [{at = "0s", kill = "spare"}]'; [ "$CONTROL" = 1 ] && fault=
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'duration = "2m"' "$fault" > e.toml
run e.toml --images images; exit $code
