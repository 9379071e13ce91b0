#!/bin/bash
# Known issue: A quiet spell does not undo a step of the date, so the last checks see clocks that differ.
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
fault='clock = { member = "a", ahead = "1h" }'; [ "$CONTROL" = 1 ] && fault='clock = { member = "a", drift = 9 }, optional = true'
cat > c.yaml <<'END'
services:
  a: {image: box, command: [sh, -ec, 'began=$$(date +%s); sleep 6; $$ANTITHESIS_STOP_FAULTS 60; sleep 9; [ $$(($$(date +%s) - began)) -lt 60 ]']}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.a.verdict = true' "fault = [{ at = '5s', $fault }]" > e.toml
run e.toml --images images
[ $code = 0 ] && { echo right; exit 0; }; grep -q 'a exited with 1$' log || cannot "another failure"; exit 1
