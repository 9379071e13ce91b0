#!/bin/bash
# Known issue: A job finds in a shared volume the places of the mounts that a service which waits for it has there.
# CONTROL=1 mounts those elsewhere. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
at=/v; [ "$CONTROL" = 1 ] && at=/elsewhere; echo own > conf
try() { cat > c.yaml <<END
services:
  init: {image: box, volumes: ["v:/v"], command: [sh, -ec, 'sleep 1; ls -l /v; $2']}
  b: {image: box, volumes: ["v:/v", "./conf:$at/conf", "$at/node_modules"], command: "true", depends_on: {init: {condition: service_completed_successfully}}}
volumes: {v: }
END
  printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.b.verdict = true' > e.toml; run e.toml --images images; [ $code = $1 ] || { echo BUG; bad=1; }; }
try 0 'mkdir /v/node_modules'
try 1 'test -e /v/conf || false generate'
exit $bad
