#!/bin/bash
# Known issue: A trunk at a `fork_at` is stored and restored even if it boots in less time, as one of many small processes does. `--fresh` is then faster.
# Expects: a stored trunk never costs time. Three runs from the shelf take at most a quarter longer than three boots.
# Needs luck: it compares real times.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
printf 'fork_at = "20s"\n[[member]]\nname = "m"\ncount = 100\ncommand = ["sleep", "30"]\nverdict = true\n' > e.toml
took_ms() { began=$(date +%s%3N); timeout 60 "$LOCKSTEP_BIN" run e.toml "$@" > /dev/null && echo $(($(date +%s%3N) - began)); }
first=$(took_ms) || exit 2
for _ in 1 2 3; do
    restore=$(took_ms) && boot=$(took_ms --fresh) || exit 2
    restores=$((restores + restore)) boots=$((boots + boot))
done
echo "the first run took $first ms, three from the shelf $restores ms, and three boots $boots ms"
[ $((restores * 4)) -le $((boots * 5)) ]
