#!/bin/bash
# Known issue: Python calls some refusals `unavailable`.
# Expects: a LockstepError's `kind` says whether "the farm refused or could not be reached" (docs/python.md; promise C12), and is the API's, where
# `unavailable` means "try again". The farm is healthy, and refuses an `exec` in a member that is off and a `cp` of a missing file.
# CONTROL=1: the refusal is of a `signal`, which goes straight to the API. It needs httpx and pydantic, which it installs in its own folder unless python3 has them.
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
printf '[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\n' > e.toml
LOCKSTEP_BINARY=$LOCKSTEP_BIN PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LOCKSTEP_TREE/python/src:deps python3 - <<'END'
import os, sys, traceback
kinds = {}
try:
    from lockstep import Farm, LockstepError
    with Farm() as farm, farm.start("e.toml", until=1) as cluster:
        cluster.kill("m")
        calls = {"exec": lambda: cluster.exec("m", ["true"]), "cp": lambda: cluster.cp("m", "/missing", "copy")}
        for name, call in ({"signal": lambda: cluster.signal("m", "sleep", "KILL")} if os.environ.get("CONTROL") else calls).items():
            try:
                call()
            except LockstepError as error:
                kinds[name] = error.kind
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"refusals by a healthy farm had the kinds {kinds}")
sys.exit(1 if "unavailable" in kinds.values() else 0)
END
