#!/bin/bash
# Known issue: A temporary farm takes room that another program has held in `TMPDIR` for 10 s to be gone for good. Episodes that need it then end as `cluster-failed`, where a lasting farm would wait.
# Expects: a fault in the farm loses no accepted episode. Another program takes 120 of 200 MB for a minute, and an episode needs 100 MB after 15 s.
# CONTROL=1 takes nothing. It mounts in a namespace of its own.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
[ -n "${INSIDE:-}" ] || INSIDE=1 LOCKSTEP_BIN=$LOCKSTEP_BIN exec unshare -rm "$0"
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; umount -l "$work/small"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
mkdir small; mount -t tmpfs -o size=200M none small || exit 2
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sh", "-c", "sleep 15; head -c 50M /dev/zero"]\nverdict = true\n' > e.toml
TMPDIR=$work/small unshare --map-user=1000 --map-group=1000 "$LOCKSTEP_BIN" run e.toml --brief > log 2>&1 & run=$!
until compgen -G 'small/*/host0/work/clusters/*' > /dev/null; do kill -0 $run || exit 2; sleep 0.1; done
[ -n "${CONTROL:-}" ] || fallocate -l 120M small/filler || exit 2
for _ in $(seq 60); do kill -0 $run 2> /dev/null && sleep 1; done
rm -f small/filler
wait $run && exit 0
grep -a -m 1 'no space for' log || { tail -n 3 log; exit 2; }
exit 1
