#!/bin/bash
# Known issue: Two episodes of one name share a folder, so a pass replaces a failure.
# Expects: each accepted episode has one verdict, and `collect` writes all that is intact (promises Q1, Q4; docs/api.md). The HTTP API gets one
# file's episode twice, with different commands, as a caller who varies `[vars]` would send it. It may refuse that, as `run` does, or
# `collect` must keep both. CONTROL=1: they have different names.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
for command in false true; do
    mkdir $command; printf 'name = "e%s"\n[[member]]\nname = "m"\ncommand = ["%s"]\nverdict = true\n' "${CONTROL:+$command}" $command > $command/e.toml
done
status=$(curl -s --noproxy '*' -o reply -w '%{http_code}' -X PUT -H "Authorization: Bearer $LOCKSTEP_TOKEN" -H 'Content-Type: application/json' \
    "$LOCKSTEP_SERVER/v1/batches/b" -d "{\"episodes\": [$(lockstep check --json false/e.toml), $(lockstep check --json true/e.toml)], \"repeat\": 1, \"jobs\": 1}")
[ $status = 400 ] && grep -q 'name\|both' reply && { echo "the batch was refused"; exit 0; }
[ $status = 200 ] || broken "the API answered $status"
lockstep collect b | tail -1
reports=$(cat out/*/report.json | grep '"outcome"' | xargs)
[ "$(ls out | wc -l)" = 2 ] || { echo "of one failure and one pass, collect left one folder, with $reports"; exit 1; }
echo "both results are there"
