#!/bin/sh
# Known issue: Security: `up` serves other machines under a token of one letter.
# Expects: off loopback "a token under 24 characters is refused" (promise X5), by `up` as by `controller`. `up` keeps its token in its
# folder, so that file is how it is changed. It listens in a network namespace of its own. CONTROL=1 tries `controller` instead.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n $([ "$(id -u)" = 0 ] || echo -r) sh "$0"
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $U; wait; cd /; rm -rf "$T"' EXIT
ip link set lo up && ip address add 192.0.2.1/32 dev lo || exit 2
export XDG_CACHE_HOME=$T/cache LOCKSTEP_TOKEN=a; mkdir farm; echo a > farm/token
"$LOCKSTEP_BIN" $([ -n "$CONTROL" ] && echo controller || echo up) --data farm --listen 192.0.2.1:7480 > log 2>&1 & U=$!
sleep 3; "$LOCKSTEP_BIN" hosts --server https://192.0.2.1:7480 2> /dev/null || { tail -n 1 log; echo "the short token was refused"; exit 0; }
echo "up serves the network with the one-letter token 'a'"; exit 1
