#!/bin/bash
# Expects: a deleted batch leaves no results. A copy of its results is put back after the deletion, as a write that S3 had delayed would be. CONTROL=1 puts nothing back.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
within() { for _ in $(seq $(($1 * 10))); do eval "$2" && return; sleep 0.1; done; return 1; }
"$LOCKSTEP_BIN" up --new-farm "$(date -I)" --data farm > log 2>&1 & farm=$!
within 60 '[ -s farm/env ]' && . ./farm/env || exit 2
echo "member = [{ name = 'm', command = ['true'], verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml --batch gone > /dev/null || exit 2
results=$(find farm -path '*/v1/results'); cp -r "$results" late || exit 2
"$LOCKSTEP_BIN" cancel gone --delete > /dev/null || exit 2
is_empty='[ -z "$(find "$results" -type f 2> /dev/null)" ]'
within 60 "$is_empty" || exit 2
[ "${CONTROL:-0}" = 1 ] || cp -rT late "$results"
within 30 "$is_empty" || { echo "its results are still there"; exit 1; }
