#!/bin/sh
# Known issue: A host file that goes or comes in mid-run leaves the run called replayable.
# Expects: if a host file changes during a run, the report says that the run cannot be replayed, or the replay is refused
# and names the file (R5, R2; B10: a run replays exactly, or its report says why not). Three changes are tried, each as an
# upgrade makes them: a file that was read is removed, one that was looked for appears, and a folder is swapped for another.
# CONTROL=1: nothing changes.
# It changes host files only in a mount namespace of its own.
[ -n "$INSIDE" ] || { flags=-m; [ "$(id -u)" = 0 ] || flags=-rm; INSIDE=1 exec unshare $flags "$0"; }
mount -t tmpfs -o mode=755 tmpfs /usr/src || exit 2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > e.toml <<'E'
warp = "off"
[vars]
file = ""
[[member]]
name = "m"
command = ["sh", "-c", "cat {file}; sleep 3"]
verdict = true
E
mkdir /usr/src/removed /usr/src/added /usr/src/swapped /usr/src/next
echo old | tee /usr/src/removed/f > /usr/src/swapped/f; echo new > /usr/src/next/f; sleep .1
removed() { rm /usr/src/removed/f; }
added() { echo new > /usr/src/added/f; }
swapped() { mv /usr/src/swapped /usr/src/last; mv /usr/src/next /usr/src/swapped; }
silent=
for change in removed added swapped; do
    "$LOCKSTEP_BIN" run e.toml --set file=/usr/src/$change/f --out $change > run.log 2>&1 & run=$!
    sleep 1.8; [ "$CONTROL" = 1 ] || $change
    wait $run || { cat run.log; echo "the run did not pass"; exit 2; }
    grep -q '"not_replayable": null' $change/e/report.json || continue
    "$LOCKSTEP_BIN" replay $change/e > replay.log 2>&1; code=$?
    head -2 replay.log
    [ $code = 3 ] && ! grep -q /usr/src replay.log && silent="$silent $change"
done
[ -z "$silent" ] && { echo "each run replayed, or its report or replay said why not"; exit 0; }
echo "called replayable, and then differed with no cause named, after a host file was:$silent"; exit 1
