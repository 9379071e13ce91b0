#!/bin/bash
# Known issue: Python never renews a hold, so the cluster warps inside any block of over 20 s.
# Expects: `with cluster.hold():` (and so `with cluster.forward(...)`) keeps the cluster on the stock clock for the whole block,
# however long that is (docs/python.md; promises B4, C6, C11). Here the block lasts 24 s on a healthy farm. CONTROL=1: it lasts 5 s.
# It needs httpx and pydantic, which it installs in its own folder unless python3 has them.
LOCKSTEP_TREE=$(realpath "$LOCKSTEP_TREE") || exit 2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
python3 -c 'import httpx, pydantic' 2> /dev/null || python3 -m pip install -q --target deps httpx pydantic 2> /dev/null || broken "no httpx"
printf 'limit = "10h"\n[[member]]\nname = "m"\ncommand = ["sh", "-c", "while sleep 60; do echo tick; done"]\n' > e.toml
LOCKSTEP_BINARY=$LOCKSTEP_BIN PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LOCKSTEP_TREE/python/src:deps python3 - <<'END'
import os, sys, time, traceback
try:
    from lockstep import Farm, LockstepError
    seconds, error = 5 if os.environ.get("CONTROL") else 24, None
    with Farm() as farm, farm.start("e.toml", until=1) as cluster:
        before = cluster.status()
        try:
            with cluster.hold():
                time.sleep(seconds)
                inside = cluster.status()
        except LockstepError as raised:
            error = raised
except Exception:
    traceback.print_exc()
    sys.exit(2)
warps, passed = inside.warps - before.warps, (inside.clock_ns - before.clock_ns) / 1e9
print(f"inside a hold of {seconds} s: {warps} warps, {passed:.0f} s of cluster time, state {inside.state}; raised: {error}")
sys.exit(1 if warps or error else 0)
END
