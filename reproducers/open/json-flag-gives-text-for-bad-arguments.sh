#!/bin/bash
# Known issue: With `--json`, a bad argument's error is plain text.
# Expects: with --json "an error goes to standard error as {"error": ..., "code": ...}" (docs/commands.md; promise V2), and exit code 2 covers
# "a file, a flag, an id or a token". CONTROL=1: the bad input is a file.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
if [ -n "${CONTROL:-}" ]; then lockstep --json run missing.toml; else lockstep --json run missing.toml --real-limit 5; fi 2> said
[ $? = 2 ] || broken "it did not exit with 2"
python3 -c 'import json; json.load(open("said"))["error"]' 2> /dev/null || { echo "the error is not JSON: $(head -1 said)"; exit 1; }
echo "the error is JSON"
