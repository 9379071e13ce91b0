#!/bin/bash
# Known issue: A service that mounts a folder and a folder in it, and removes the inner one, cannot mount that after a power loss.
# CONTROL=1 removes nothing. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
clean='rm -rf /data/*'; [ "$CONTROL" = 1 ] && clean=true
mkdir -p data/logs; cat > c.yaml <<END
services:
  db: {image: box, volumes: ["./data:/data", "./data/logs:/logs"], command: [sh, -c, '$clean; sync; sleep 1d']}
  tests: {image: box, command: sleep 9}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.tests.verdict = true' 'fault = [{at = "5s", restart = "db"}]' > e.toml
run e.toml --images images; exit $code
