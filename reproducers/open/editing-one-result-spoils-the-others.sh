#!/bin/bash
# Known issue: Past 256 MiB of copies, and without reflinks, one command's folders of results share a read-only copy of each upload, so a forced edit of one spoils the others.
# Expects: each folder of results stands alone, and "holds all that a replay needs" (R3). Two repeats are given the same file of 270 MB.
# One byte of the first result's copy is then changed in place, as an editor or a bad block would. The second result must still replay.
# CONTROL=1 changes nothing.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
head -c 270000000 /dev/zero > data
printf '[[member]]\nname = "m"\ncommand = ["cmp", "-n", "1000000", "/data", "/dev/zero"]\nfiles = { "/data" = "data" }\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 2 > log 2>&1 || { cat log; exit 2; }
tar=$(ls -S out/e-0/uploads/*.tar | head -n 1); ls -l "$tar"; chmod u+w "$tar"; rm -rf data cache
[ "$CONTROL" = 1 ] || printf X | dd of="$tar" bs=1 seek=100000 conv=notrunc status=none || exit 2
"$LOCKSTEP_BIN" replay out/e-1 > log 2>&1; replay=$?; head -n 2 log
echo "the other result's replay exited $replay"; [ $replay = 0 ]
