#!/bin/bash
# Known issue: If a mounted path is a link on your machine that is absolute or leaves its mounted folder, and a job points it elsewhere, a later service still mounts its old target.
# CONTROL=1 has a relative link. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
mkdir -p d/{r1,r2}; echo good > d/r1/c; echo broken > d/r2/c; if [ "$CONTROL" = 1 ]; then ln -s r1 d/current; else ln -s "$PWD/d/r1" d/current; fi
cat > c.yaml <<'END'
services:
  deploy: {image: box, volumes: ["./d:/d"], command: [sh, -ec, 'sleep 1; rm -r /d/current; ln -s r2 /d/current']}
  b: {image: box, volumes: ["./d/current:/app"], command: grep good /app/c, depends_on: {deploy: {condition: service_completed_successfully}}}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.b.verdict = true' > e.toml; run e.toml --images images; [ $code = 1 ]
