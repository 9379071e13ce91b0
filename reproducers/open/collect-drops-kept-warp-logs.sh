#!/bin/bash
# Known issue: `collect` drops warp logs that were asked for.
# Expects: with --keep-warps each folder of results gets warps.jsonl, and `collect` fetches a detached batch's results
# (docs/commands.md, "Results" and "Large batches"; promises Q4, T1). CONTROL=1: the same `run` is repeated in place of `collect`.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
printf '[[member]]\nname = "m"\ncommand = ["sleep", "100"]\nverdict = true\n' > e.toml
lockstep run e.toml --keep-warps --batch night --detach > /dev/null || broken "not accepted"
if [ -n "${CONTROL:-}" ]; then lockstep run e.toml --keep-warps --batch night; else lockstep collect night; fi > /dev/null || broken "no pass"
[ -s out/e/warps.jsonl ] || { echo "the batch kept its warp logs, and collect exited 0 without warps.jsonl"; exit 1; }
echo "the warp log is in the results"
