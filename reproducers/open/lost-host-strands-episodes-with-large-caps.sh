#!/bin/sh
# Known issue: One lost or drained host leaves an episode with large caps queued beside an idle host.
# Expects: losing one host of two costs only time. Each accepted episode still gets its verdict (promises B8 and Q1), since
# the host that is left runs the same episode well when it is the farm's only one.
# The episode sets no `spread`. Its `memory` caps add up to more than a host has, and it uses almost none of that.
# TRIGGER=drain drains the second host instead of killing it. CONTROL=1 never starts the second host.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $B $C; wait; cd /; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
until_hosts() { for _ in $(seq 100); do [ "$("$LOCKSTEP_BIN" hosts --json 2> /dev/null | grep -c "\"state\":\"$2\"")" = "$1" ] && return; sleep 0.2; done; echo "harness: no $1 hosts $2"; exit 2; }
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2> c.log & C=$!
sleep 1
# Agents with different addresses count as different machines.
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
until_hosts 1 up
if [ -z "$CONTROL" ]; then
    "$LOCKSTEP_BIN" agent --name b --listen 127.0.0.2:0 --data b 2> b.log & B=$!
    until_hosts 2 up
    if [ "$TRIGGER" = drain ]; then "$LOCKSTEP_BIN" drain b > /dev/null; else kill -9 $B; until_hosts 1 lost; fi
fi
CAP=$(awk '/^MemTotal/ { print int($2 / 1024 * 0.6) }' /proc/meminfo)
printf '[[member]]\nname = "m"\ncount = 2\nmemory = "%sMiB"\ncommand = ["sleep", "5"]\nverdict = true\n' "$CAP" > e.toml
"$LOCKSTEP_BIN" run e.toml --batch b --detach > /dev/null || exit 2
for _ in $(seq 40); do
    "$LOCKSTEP_BIN" batches b --json | grep -q '"passed":1' && { echo "the episode passed on the host that is up"; exit 0; }
    sleep 1
done
"$LOCKSTEP_BIN" hosts; "$LOCKSTEP_BIN" batches b --json; "$LOCKSTEP_BIN" start e.toml
echo "after 40 s the episode had not started, though host a is up and idle: it is to be spread over a host that is gone"; exit 1
