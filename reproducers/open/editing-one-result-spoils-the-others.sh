#!/bin/bash
# Known issue: Without reflinks, one command's folders of results share a read-only copy of an upload that is past 256 MiB of copies or half the disk's room. If no folder beside them, no shelf and no farm has another, a forced edit of one spoils the others.
# Expects: each folder of results stands alone, and "holds all that a replay needs". Eight repeats are given one file of 4 MB, on a disk of 7 MB.
# One byte of a shared copy is then changed in place, as an editor or a bad block would. The other results must still replay.
# CONTROL=1 gives the disk room. It mounts in a namespace of its own.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
[ -n "${INSIDE:-}" ] || INSIDE=1 LOCKSTEP_BIN=$LOCKSTEP_BIN exec unshare -rm "$0"
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; umount "$work/out"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
lockstep() { unshare --map-user=1000 --map-group=1000 "$LOCKSTEP_BIN" "$@"; }
mkdir out; mount -t tmpfs -o size=7${CONTROL:+0}M none out || exit 2
head -c 4000000 /dev/zero > data
printf '[[member]]\nname = "m"\ncommand = ["cmp", "-n", "1000000", "/data", "/dev/zero"]\nfiles = { "/data" = "data" }\nverdict = true\n' > e.toml
lockstep run e.toml --repeat 8 > log 2>&1 || { cat log; exit 2; }
tar=$(find out -name '*.tar' -printf '%n %p\n' | sort -n | tail -n 1 | cut -d' ' -f2); chmod u+w "$tar"
printf X | dd of="$tar" bs=1 seek=100000 conv=notrunc status=none || exit 2
rm -rf data "${tar%/uploads/*}"
for folder in out/e-*; do rm -rf cache; lockstep replay $folder > log 2>&1 || { head -n 2 log; echo "$folder no longer replays"; exit 1; }; done
