#!/bin/bash
# Known issue: A service that mounts a single file gets its old contents if a job that it waited for replaced that file, as `sed -i` does.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
mkdir d; echo old > d/conf
edit='sed -i s/old/new/ /d/conf'; [ "$CONTROL" = 1 ] && edit='echo new > /d/conf'
cat > c.yaml <<END
services:
  init: {image: box, volumes: ["./d:/d"], command: [sh, -ec, 'sleep 1; $edit']}
  b: {image: box, volumes: ["./d/conf:/conf:ro"], command: grep new /conf, depends_on: {init: {condition: service_completed_successfully}}}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.b.verdict = true' > e.toml
run e.toml --images images; exit $code
