#!/bin/sh
# Known issue: A fork's estimate leaves out the agent's own memory.
# Expects: "a fork that would not fit in memory is refused" (F5). Here a tiny guest has reported
# 10,000 assertions, the stated cap. Each copy gets its own copy of them inside the agent, which the check does not count.
# The agent is shown 1,280 MiB of free memory. It accepts 1,000 copies, and itself grows by more than that.
# CONTROL=1 uses one message for all keys. It needs a mount namespace for the agent.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT NO_PROXY=127.0.0.1
controller() { (ulimit -d 8000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
agent() { "$L" agent --name $1 --listen 127.0.0.1:0 --data $1 2>> $1.log & A=$!; P="$P $A"; }
up() { for _ in $(seq 50); do [ "$("$L" hosts --json 2> /dev/null | grep -c '"state":"up"')" = $1 ] && return; sleep 0.2; done; return 1; }
controller
sed -E 's/^(MemFree|MemAvailable):.*/\1: 1310720 kB/' /proc/meminfo > meminfo
unshare $([ "$(id -u)" = 0 ] && echo -m || echo -rm) sh -c 'mount --bind meminfo /proc/meminfo && exec "$0" agent --name a1 --listen 127.0.0.1:0 --data a1' "$L" 2> a1.log & A=$!; P="$P $A"
up 1 || { cat a1.log; echo "no farm"; exit 2; }
python3 - "${CONTROL:-0}" > lines <<'PY' || exit 2
import json, sys
for key in range(10000):
    found = dict(assert_type="always", hit=True, must_hit=True, condition=True, location=dict(file="driver/checks.py", begin_line=7))
    found["message"] = "an acknowledged write of /accounts/%s is read back" % ("*" if sys.argv[1] == "1" else key)
    print(json.dumps({"antithesis_assert": found}))
PY
printf '[[member]]\nname = "m"\nfiles = { "/lines" = "lines" }\ncommand = ["sh", "-c", "cat /lines > /run/lockstep/assertions; exec sleep 1000"]\n' > e.toml
id=$("$L" start e.toml --until 10s) || exit 2
size() { awk '/VmHWM/ { print int($2 / 1024) }' /proc/$A/status; }
before=$(size)
timeout 90 "$L" fork "$id" --count 1000 --paused > ids 2> fork.log || { cat fork.log; grep -qi 'memory' fork.log && { echo "the fork was refused"; exit 0; }; exit 2; }
grown=$(($(size) - before))
[ $grown -lt 1280 ] && { echo "the fork fitted: the agent grew by $grown MiB"; exit 0; }
echo "with 1,280 MiB free the fork was accepted, and the agent alone grew by $grown MiB"; exit 1
