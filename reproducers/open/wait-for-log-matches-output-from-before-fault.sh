#!/bin/bash
# Known issue: `wait_for_log` matches output from before the fault.
# Expects: `wait_for_log` "ignores lines from before the object's fork or its last fault" (docs/python.md; promise C12).
# A server prints "ready" with no newline at its first boot only. After a restart it just complains on standard error, so a wait for "ready"
# must raise LogTimeout. CONTROL=1: "ready" ends in a newline. It needs httpx and pydantic, which it installs in its own folder unless python3 has them.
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
echo "if [ -e /used ]; then echo 'cannot recover' >&2; else touch /used; sync; printf 'ready${CONTROL:+\\n}'; fi; sleep 1000" > m.sh
printf '[[member]]\nname = "m"\ncommand = ["sh", "/m.sh"]\nfiles = { "/m.sh" = "m.sh" }\n' > e.toml
LOCKSTEP_BINARY=$LOCKSTEP_BIN PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LOCKSTEP_TREE/python/src:deps python3 - <<'END'
import sys, traceback
try:
    from lockstep import Farm, LogTimeout
    with Farm() as farm, farm.start("e.toml", until=60) as cluster:
        at = cluster.restart("m")
        try:
            line = cluster.wait_for_log("ready", within=10)
        except LogTimeout:
            sys.exit(print("the wait timed out, as it should"))
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"text that was printed at boot satisfied a wait after the restart at {at} s, stamped {line.at:.3f} s")
sys.exit(1)
END
