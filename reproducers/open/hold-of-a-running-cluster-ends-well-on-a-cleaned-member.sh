#!/bin/bash
# Known issue: A hold of a running cluster ends well though a member's files were deleted meanwhile. The cluster fails only at its next check, which is within about a minute.
# Expects: "a cluster that was using them fails as by a fault of its host" (docs/farm.md), before a caller is told that all went well.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & farm=$!
for _ in $(seq 300); do [ -e farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
mkdir -p given/old && touch given/old/kept
printf 'warp = "off"\n[[member]]\nname = "server"\ncommand = ["sleep", "1d"]\nfiles = { "/given" = "given" }\n' > e.toml
clean="find farm -path '*/trees/*/given' -exec chmod -R u+w {} + && find farm -path '*/trees/*/given/old/kept' -print -delete | grep -q ."
for _ in 1 2 3 4 5; do
    id=$("$LOCKSTEP_BIN" start e.toml) || exit 2
    "$LOCKSTEP_BIN" hold "$id" -- sh -c "$clean || touch broken"; code=$?
    [ -e broken ] && exit 2
    [ $code = 0 ] && { echo "hold exits with 0, and then: $(timeout 90 "$LOCKSTEP_BIN" wait "$id")"; exit 1; }
done
exit 0
