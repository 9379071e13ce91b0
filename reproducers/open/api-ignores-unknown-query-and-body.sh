#!/bin/bash
# Known issue: The API ignores unknown fields in queries and some bodies.
# Expects: "A field that a body or a query should not have is refused by name" (docs/api.md; promise C1), on every operation.
# CONTROL=1: only an operation that has a query of its own is tried.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
api() { curl -s --noproxy '*' -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $LOCKSTEP_TOKEN" -H 'Content-Type: application/json' -X $1 "$LOCKSTEP_SERVER/v1/$2" "${@:3}"; }
printf '[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\nverdict = true\n' > e.toml
id=$(lockstep start e.toml --until 1s) && lockstep run e.toml --batch b > /dev/null || broken "nothing ran"
wrong=; try() { [ "$(api "$@")" = 400 ] || wrong="$wrong ${*/$id/ID};"; }
try GET 'batches/b/verdicts?form=1'
if [ -z "${CONTROL:-}" ]; then
    try POST clusters/$id/pause -d '{"until_ns":5}'
    try POST "clusters/$id/resume?until_ns=5000000000" -d '{}'
    try DELETE 'batches/b?keep_results=true'
fi
[ -z "$wrong" ] || { echo "these were carried out, with the field ignored:$wrong"; exit 1; }
echo "each was refused"
