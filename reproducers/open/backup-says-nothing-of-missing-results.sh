#!/bin/bash
# Known issue: `backup` exits with 0 and says nothing if objects that the farm names are missing from its store. Only `collect` shows that the backup lacks those results.
# Expects: a backup has all that was confirmed before it began, or names what it lacks and exits with 3.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_OBJECTS; work=$(mktemp -d); cd "$work" || exit 2
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & up=$!
trap 'kill $up; wait; cd /; rm -rf "$work"' EXIT
until grep -q 'is up' log; do kill -0 $up || exit 2; sleep 0.1; done
. farm/env
printf '[[member]]\nname = "m"\ncommand = ["echo", "hello"]\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --batch b --detach && "$LOCKSTEP_BIN" collect b || exit 2
rm -r farm/objects/v1/results/* || exit 2
"$LOCKSTEP_BIN" backup --data farm backup
case $? in 3) exit 0;; 0) exit 1;; *) exit 2;; esac
