#!/bin/bash
# Known issue: After the store loses an object, a second `collect` deletes the copy that the first saved.
# Expects: results that were collected are not lost for a later fault in the farm (promises B8, Q4, V12). A batch is collected, as one does
# again and again while it runs. Then the store loses that episode's output, and the batch is collected again into the same folder. That must exit
# with 3, and has nothing to replace the good copy with. CONTROL=1: the store loses nothing.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "echo the clue; exit 1"]\nverdict = true\n' > e.toml
lockstep run e.toml --batch night --detach > /dev/null; lockstep collect night > /dev/null; grep -q 'the clue' out/e/m.stdout || broken "no results"
[ -n "${CONTROL:-}" ] || [ -n "$(find farm -name 'output-0.sealed' -print -delete)" ] || broken "no object"
lockstep collect night > /dev/null; code=$?
grep -rqs 'the clue' out || { echo "the second collect exited $code, and deleted the failure's folder that the first had saved whole"; exit 1; }
echo "the collected results are still there"
