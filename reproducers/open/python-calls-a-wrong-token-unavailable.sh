#!/bin/bash
# Known issue: Over TLS, Python's error for a wrong token has the kind `unavailable` and speaks of a certificate, where the commands say that the token is wrong.
# It needs root, and runs in a network namespace of its own. CONTROL=1 listens on loopback, where there is no TLS.
[ -n "$OWN_NETWORK" ] || { unshare -n true || exit 2; OWN_NETWORK=1 exec unshare -n bash -c 'ip link set lo up || exit 2; exec "$0"' "$0"; }
LOCKSTEP_BIN=$(realpath "$(command -v "${LOCKSTEP_BIN:-lockstep}")") && LOCKSTEP_TREE=$(realpath "${LOCKSTEP_TREE:-.}") || exit 2
for PY in "$LOCKSTEP_TREE/.venv/bin/python" python3 ""; do "$PY" -B -c 'import httpx, pydantic' 2> /dev/null && break; done
[ -n "$PY" ] && [ -d "$LOCKSTEP_TREE/python/src" ] || { echo "harness: needs LOCKSTEP_TREE, httpx and pydantic"; exit 2; }
work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $controller; wait; cd /; rm -rf "$work"' EXIT
if [ "${CONTROL:-0}" = 1 ]; then address=127.0.0.1 scheme=http; else address=0.0.0.0 scheme=https; fi
export XDG_CACHE_HOME="$work/cache" LOCKSTEP_SERVER=$scheme://127.0.0.1:7480 LOCKSTEP_TOKEN=the-right-token-of-this-farm-0001
export LOCKSTEP_BINARY=$LOCKSTEP_BIN PYTHONPATH=$LOCKSTEP_TREE/python/src
"$LOCKSTEP_BIN" controller --listen $address:7480 --data data > log 2>&1 & controller=$!
ask() {
    timeout 20 "$PY" -B -c '
from lockstep import Farm, LockstepError
try:
    Farm().hosts()
    print("served")
except LockstepError as error:
    print(f"{error.kind}: {error}")'
}
until [ "$(ask)" = served ]; do [ $SECONDS -lt 20 ] || { cat log; exit 2; }; sleep 0.1; done
said=$(LOCKSTEP_TOKEN=a-wrong-token-for-this-farm-0002 ask) || exit 2
echo "$said"
[ "${said%%:*}" = unauthorized ]
