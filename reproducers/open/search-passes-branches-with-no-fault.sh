#!/bin/bash
# Known issue: A search counts branches that met no fault as passed.
# Expects: a branch that is counted as passed met a fault (B9: "a pass means every planned fault happened"). The driver is done at
# 12 s, and the sweep draws one restart from 0 to 100 s. `run` calls the branches that end before theirs incomplete. So a search
# should count about as many passes as restarts, give or take its few calm runs.
# CONTROL=1 has a driver that lasts 200 s.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
seconds=12; [ "$CONTROL" = 1 ] && seconds=200
cat > e.toml <<E
[[member]]
name = "server"
command = ["sleep", "9999"]
[[member]]
name = "driver"
command = ["sleep", "$seconds"]
verdict = true
[[sweep]]
actions = ["restart"]
faults = 1
gap = ["0s", "100s"]
E
"$LOCKSTEP_BIN" run e.toml --out swept --brief 2>&1 | tail -n 1
timeout 100 "$LOCKSTEP_BIN" search e.toml --for 8s --jobs 2 --out out
python3 - <<'E'
import json, sys
try: status = json.load(open("out/search.json")); passed, faults = status["outcomes"]["passed"], status["coverage"]["faults"]["restart"]["server"]
except Exception as error: print("harness:", error); sys.exit(2)
print(f"the search counted {passed} branches as passed, and {passed - faults} of them met no fault")
sys.exit(passed - faults > 10 + passed / 50)
E
