#!/bin/bash
# Known issue: A service with a `post_start` hook gives its children other process ids in its second start, whose `memory.peak` also begins with the first one's files in memory.
# CONTROL=1 has no hook, and no file in /dev/shm.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'chmod -R u+w "$work"; rm -rf "$work"' EXIT
cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work/tmp
unset LOCKSTEP_SERVER
mkdir tmp src && cd src || exit 2
mkdir -p images/box_1/bin && cp /bin/busybox images/box_1/bin/ || exit 2
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox images/box_1/bin/"$name"; done
size=60000000 hook='{command: "true"}'; [ "${CONTROL:-}" = 1 ] && size=0 hook=
cat > images/box_1/s <<E
sleep 1d & echo child \$! peak \$((\$(cat /sys/fs/cgroup/memory.peak) >> 20)) MiB; head -c $size /dev/zero > /dev/shm/f; wait
E
echo "services: {a: {image: 'box:1', command: sh /s, post_start: [$hook]}}" > c.yaml
printf 'compose = "c.yaml"\nfork_at = "0s"\nfault = [{ at = "5s", relaunch = "a" }]' > e.toml
"$L" run e.toml --images images --duration 1m > log 2>&1 || { cat log; exit 2; }
cat out/e/a.stdout; [ "$(uniq out/e/a.stdout | wc -l)" = 1 ]
