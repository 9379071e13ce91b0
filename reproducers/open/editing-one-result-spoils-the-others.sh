#!/bin/bash
# Known issue: Folders of results share their uploads, so an edit of one spoils all.
# Expects: each folder of results stands alone, and "holds all that a replay needs" (R3). Two runs are given the same file of 8 MB.
# One byte of the first result's copy is then changed in place, as an editor or a bad block would. The second result must still
# replay, and a new run must see the right file.
# CONTROL=1 changes nothing.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
head -c 8000000 /dev/zero > data; touch -d '1 hour ago' data
printf '[[member]]\nname = "m"\ncommand = ["cmp", "-n", "8000000", "/data", "/dev/zero"]\nfiles = { "/data" = "data" }\nverdict = true\n' > e.toml
for out in first second; do "$LOCKSTEP_BIN" run e.toml --out $out > log 2>&1 || { cat log; exit 2; }; done
tar=$(ls -S first/e/uploads/*.tar | head -n 1); ls -l "$tar"; chmod u+w "$tar"
[ "$CONTROL" = 1 ] || printf X | dd of="$tar" bs=1 seek=100000 conv=notrunc status=none || exit 2
"$LOCKSTEP_BIN" replay second/e > log 2>&1; replay=$?; head -n 2 log
"$LOCKSTEP_BIN" run e.toml --out third > log 2>&1; run=$?; head -n 2 log
echo "the other result's replay exited $replay, and a new run $run"; [ $replay$run = 00 ]
