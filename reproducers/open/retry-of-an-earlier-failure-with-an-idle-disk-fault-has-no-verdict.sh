#!/bin/bash
# Known issue: `retry` of a failure that 9b1f49ad recorded never says `fixed` if one of its disk faults met no request.
# CONTROL=1 leaves the record as this release wrote it. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
cat > e.toml <<'END'
computing = "free"
seed = 1
date = "2027-01-01T00:00:00Z"
vars = { check = "echo lost; exit 1" }

[[member]]
name = "db"
command = ["sh", "-c", 'if [ -e /booted ]; then {check}; fi; touch /booted; sync; sleep 10; echo written; sleep 1d']

[[member]]
name = "cache"
command = ["sleep", "1d"]

[[member]]
name = "driver"
command = ["sleep", "60"]
verdict = true

[[fault]]
at = "12s"
restart = "db"

[[sweep]]
count = 1
members = ["cache"]
actions = ["disk"]
gap = ["1s", "2s"]
lasting = ["3s", "4s"]
END
timeout 300 "$LOCKSTEP_BIN" run e.toml > log 2>&1; [ $? = 1 ] || cannot "$(tail log)"
if [ "$CONTROL" != 1 ]; then
    # 9b1f49ad noted nothing of a disk fault that met no request.
    python3 - <<'END' || cannot "the record has another form"
import json
whole = json.load(open(path := "out/e.sweep-0/record.json"))
del whole["record"]["unmet_needs"]
whole["record"]["members"][1] |= {"idle_faults": [], "notices": []}
json.dump(whole, open(path, "w"))
END
fi
timeout 300 "$LOCKSTEP_BIN" retry out/e.sweep-0 e.toml --runs 5 --set check=true > log 2>&1 && { echo right; exit 0; }
grep -m1 'or did nothing' log || cannot "$(tail log)"; exit 1
