#!/bin/bash
# Known issue: A partly cleaned shelf gives a member missing files.
# Expects: a member's files are right whether or not they come from the shelf, which "is safe to delete while no command runs"
# (docs/farm.md, "Files"; promise Q15). Between two runs, the usual cleaner of caches deletes the files there that are over a year old.
# The user's own folder is untouched. CONTROL=1: the whole shelf is deleted.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
mkdir app; head -c 2000000 /dev/urandom > app/program; echo setting > app/config; touch -d '3 years ago' app/config
printf '[[member]]\nname = "m"\ncommand = ["cat", "/app/config"]\nfiles = { "/app" = "app" }\nverdict = true\n' > e.toml
lockstep run e.toml > /dev/null || broken "the first run failed"
if [ -n "${CONTROL:-}" ]; then rm -rf "$XDG_CACHE_HOME"; else find "$XDG_CACHE_HOME" -type f -mtime +365 -delete; fi
lockstep run e.toml > said; code=$?
[ $code = 0 ] || { echo "the same episode then exited $code: $(head -1 said | cut -c1-7) $(cat out/e/m.stderr)"; exit 1; }
echo "the second run had all its files"
