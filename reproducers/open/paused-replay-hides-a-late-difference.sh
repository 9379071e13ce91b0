#!/bin/bash
# Known issue: A replay that is paused, as by `--until`, has not yet noticed a difference in the last things that a busy member printed or sent. Those are at most 1 in 512 of all in its run.
# Expects: exit code 3 for a replay that differed (docs/replay.md). An edit of the stored episode stands for whatever makes it differ.
# CONTROL=1 prints few lines, so that each has a checkpoint.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & farm=$!
for _ in $(seq 300); do [ -e farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
cat > e.toml <<END
computing = "free"
[[member]]
name = "m"
verdict = true
command = ["sh", "-c", "for n in \`seq $([ -n "${CONTROL:-}" ] && echo 8 || echo 3000)\`; do echo; done; echo two; sleep 100; echo end"]
END
"$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; exit 2; }
sed -i 's/echo two/echo owt/' out/e/episode.json
id=$("$LOCKSTEP_BIN" replay out/e --until 50s); code=$?
[ $code = 3 ] && exit 0
[ $code = 0 ] && "$LOCKSTEP_BIN" logs "$id" | grep -q owt || exit 2
echo "the replay exits with 0, and has printed owt where the run printed two"; exit 1
