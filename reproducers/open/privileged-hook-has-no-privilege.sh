#!/bin/bash
# Known issue: A `post_start` hook's `privileged: true` is ignored, so it lacks what its service drops.
# CONTROL=1 drops nothing. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
drop='[ALL]'; [ "$CONTROL" = 1 ] && drop='[]'
cat > c.yaml <<END
services:
  app: {image: box, user: "1000", cap_drop: $drop, volumes: ["/data"], command: [sh, -c, 'sleep 2; touch /data/x'], post_start: [{command: chown 1000 /data, user: "0", privileged: true}]}
END
printf '%s\n' 'compose = "c.yaml"' 'service.app.verdict = true' > e.toml
run e.toml --images images; exit $code
