#!/bin/bash
# Known issue: A Compose service with no ports or health check that runs `worker & sleep 2` passes as a job, if the worker is idle and has yet to listen.
# CONTROL=1 leaves `sleep 2` out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
w='sleep 2'; [ "$CONTROL" = 1 ] && w=
echo "services: {w: {image: box, command: [sh, -c, '(sleep 5; httpd -f -p 80) & $w']}}" > c.yaml
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'duration = "5m"' > e.toml
run e.toml --images images; [ $code = 0 ] && { echo BUG; exit 1; }; echo right
