#!/bin/sh
# Known issue: An image that is edited in mid-run is saved as edited.
# Expects: a folder of results holds all that a replay needs, or its report says why not (R3, R5; B10). On a temporary farm
# an image that is a root folder is read in place, and packed into the results only at the end. A file of it that the
# guest has read is edited during the run. The results hold the new file, are called replayable, and differ.
# CONTROL=1: the file is not edited.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > main.c <<'E'
#include <stdio.h>
#include <unistd.h>
int main(void) { char line[99]; fputs(fgets(line, sizeof line, fopen("/settings", "r")), stdout); fflush(stdout); sleep(3); return 1; }
E
mkdir root; cc -static -o root/main main.c || exit 2; echo old > root/settings
cat > e.toml <<'E'
warp = "off"
[[member]]
name = "m"
image = "root"
command = ["/main"]
verdict = true
E
"$LOCKSTEP_BIN" run e.toml > run.log 2>&1 & run=$!
sleep 1.8; [ "$CONTROL" = 1 ] || echo new > root/settings
wait $run
grep -q '"outcome": "cluster-failed"' out/e/report.json && { echo "the change failed the cluster"; exit 0; }
grep -qx 'old\|new' out/e/m.stdout || { cat run.log; echo "the run printed nothing"; exit 2; }
grep -q '"not_replayable": null' out/e/report.json || { echo "the report says that it cannot be replayed"; exit 0; }
"$LOCKSTEP_BIN" replay out/e > replay.log 2>&1; code=$?
head -2 replay.log
[ $code = 3 ] || { echo "the replay exited $code"; exit 0; }
echo "the run printed '$(cat out/e/m.stdout)', its results hold the edited image, and the replay differed with no cause named"; exit 1
