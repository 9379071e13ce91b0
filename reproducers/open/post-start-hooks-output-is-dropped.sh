#!/bin/bash
# Known issue: What a `post_start` hook prints is in no log, even if the hook fails the episode.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
keys='post_start: [{command: cat /missing}], command: sleep 9'; [ "$CONTROL" = 1 ] && keys='command: cat /missing'
echo "services: {a: {image: box, $keys}}" > c.yaml
run c.yaml --images images
[ $code = 1 ] || cannot "it passed"
grep -q 'No such file' log out/c/a.std* || { echo "BUG: nothing says why"; exit 1; }; echo right
