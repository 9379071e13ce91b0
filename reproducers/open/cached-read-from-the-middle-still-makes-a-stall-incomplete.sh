#!/bin/bash
# Known issue: A fault of a disk's reads is `incomplete` if its service rereads the middle of a shared file, which a cache would have.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || exit 2
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
mkdir p; seq 10000 > p/conf; read='tail -c 10'; [ "$CONTROL" = 1 ] && read='cat'
cat > c.yaml <<END
services:
  db: {image: box, volumes: ["./p/conf:/conf:ro", "data:/d"], command: [sh, -c, '(while echo 1 > /d/x; do sync /d/x; sleep 1; done) & while $read /conf; do sleep 1; done']}
  tests: {image: box, volumes: ["./p:/src"], command: sleep 9}
volumes: {data: }
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.tests.verdict = true' 'fault = [{at = "2.5s", disk = {member = "db", stall = true}}, {at = "6s", disk = {member = "db"}}]' > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --images images > log 2>&1 && exit 0; head -2 log; grep -q 'shared volume' log && exit 1; exit 2
