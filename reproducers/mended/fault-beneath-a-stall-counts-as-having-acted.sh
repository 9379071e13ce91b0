#!/bin/bash
# A request that a `stall` holds must not count for the other keys of the same disk or path.
# CONTROL=1 leaves the stall out.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export HOME="$work" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
stall=true; [ "$CONTROL" = 1 ] && stall=false
cat > e.toml <<END
fault = [
    { at = "2s", disk = { member = "db", path = "/data", stall = $stall, fail = 1.0 } },
    { at = "5s", disk = { member = "db", path = "/data" } },
]
member = [{ name = "db", verdict = true, command = ["sh", "-c", "mkdir /data; sleep 3; echo > /data/log && echo written; sleep 5"] }]
END
timeout 90 "$LOCKSTEP_BIN" run e.toml --out out; code=$?
[ -e out/e/db.stdout ] || { echo "it could not run"; exit 2; }
[ $code = 0 ] && grep -q written out/e/db.stdout && { echo "BUG: it passed, and no write failed"; exit 1; }
echo "right: a write failed, or the run is no pass"
