#!/bin/bash
# Known issue: A missing folder beneath a link that a job turns is first mounted in the old target and later in the new, so flushed data vanishes.
# CONTROL=1 has the folder in the new target. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 600 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
mkdir -p d/{r1,r2}; ln -s r1 d/current; [ "$CONTROL" = 1 ] && mkdir d/r2/data
cat > c.yaml <<'END'
services:
  deploy: {image: box, volumes: ["./d:/d"], command: ln -sfn r2 /d/current}
  a: {image: box, volumes: ["./d/current/data:/data"], command: [sh, -ec, 'echo x > /data/x; sync'], depends_on: {deploy: {condition: service_completed_successfully}}}
  b: {image: box, volumes: ["./d/current/data:/data"], command: cat /data/x, depends_on: {a: {condition: service_completed_successfully}}}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.b.verdict = true' > e.toml; run e.toml --images images --computing free --seed 1 --date 2027-01-01T00:00:00Z
[ $code = 0 ] || grep -q "can't open '/data/x'" log || cannot "it failed otherwise"; exit "$code"
