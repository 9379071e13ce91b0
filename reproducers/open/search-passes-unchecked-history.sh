#!/bin/sh
# Known issue: A search counts unchecked branches as passed.
# Expects: a search counts a branch as incomplete if one of its checks could not be made (S2, C15; B9: a clean search means
# that every branch was checked). The driver never finishes the line of its history, so no branch is ever checked. Those
# that also end before their last drawn fault are counted as passed, and the search grows from them.
# CONTROL=1: each branch has one fault, which comes early.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > driver.sh <<'E'
sleep 15; printf '{"lockstep_history": {"name": "h", "key": "k", "operations": [' > /run/lockstep/assertions
E
faults=8; [ "$CONTROL" = 1 ] && faults=1
cat > e.toml <<E
[[member]]
name = "server"
command = ["sleep", "999"]
[[member]]
name = "driver"
command = ["sh", "/driver.sh"]
files = { "/driver.sh" = "driver.sh" }
verdict = true
[[sweep]]
actions = ["freeze"]
faults = $faults
E
"$LOCKSTEP_BIN" search e.toml --for 2s > search.log 2>&1; code=$?
grep '^branches:' search.log || { cat search.log; echo "the search exited $code"; exit 2; }
passed=$(python3 -c 'import json; print(json.load(open("out/search.json"))["outcomes"]["passed"])') || exit 2
[ "$passed" = 0 ] && { echo "no unchecked branch was counted as passed"; exit 0; }
echo "$passed branches whose history was never checked were counted as passed; the search exited $code"; exit 1
