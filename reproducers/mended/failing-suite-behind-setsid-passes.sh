#!/bin/bash
# Expects: a suite that fails behind `setsid` fails.
# CONTROL=1 leaves out setsid.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(realpath "$(mktemp -d)"); cd "$T" || exit 2
trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
lockstep() { timeout 200 "$LOCKSTEP_BIN" "$@" > "$T/said" 2>&1; }
unable() { echo "it could not run: $*: $(head -n 5 "$T/said" 2> /dev/null | tr "\n" " ")"; exit 2; }
mkdir project && cd project && git init -q && echo '[test]' > episode.toml || exit 2
before=setsid; [ "$CONTROL" = 1 ] && before=
command -v setsid > /dev/null || unable "it needs setsid"
$before sh -c 'exit 1' && unable "it passes outside too"
lockstep test --out "$T/out" -- $before sh -c 'sleep 1; exit 1'
case $? in
    0) echo "wrong: a suite that exits with 1 passed"; exit 1 ;;
    1) echo "right: it failed" ;;
    *) unable lockstep ;;
esac
