#!/bin/bash
# Known issue: If a subtest of a Go test fails, a line that the parent test printed with `t.Log` is listed as a second failure.
# CONTROL=1 leaves the line out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
{
    echo "--- FAIL: TestStore (0.00s)"
    [ "$CONTROL" = 1 ] || echo "    store_test.go:9: starting the cluster"
    printf '%s\n' "    --- FAIL: TestStore/put (0.00s)" "        store_test.go:14: a write was lost" FAIL
} > said
echo "member = [{ name = 'm', verdict = true, files = { '/o' = 'said' }, command = ['sh', '-c', 'cat /o; false'] }]" > e.toml
timeout 200 "$LOCKSTEP_BIN" run e.toml
case $("$LOCKSTEP_BIN" failures out --json | wc -l) in 1) exit 0;; 2) exit 1;; *) exit 2;; esac
