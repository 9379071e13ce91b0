#!/bin/bash
# Expects: an agent that gets SIGTERM and has no other host takes its notice to hand in a client's output and large results.
# CONTROL=1 makes the results small.
set -u
[ -x "${LOCKSTEP_BIN:-}" ] || exit 2
export PATH=$PATH:/usr/sbin:/sbin
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net bash "$0"
ip link set lo up || exit 2
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
trap 'jobs -p | xargs -r kill -INT; wait; cd / && rm -rf "$work"' EXIT
trap 'exit 2' INT TERM HUP
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
export LOCKSTEP_SERVER=http://127.0.0.1:7480
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:7480 --data farm --new-farm "$(date -I)" 2> controller.log &
"$LOCKSTEP_BIN" agent --name only --data only --cores 2 --notice 10m 2> agent.log &
agent=$!
for _ in $(seq 600); do "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up ' && break; sleep 0.1; done
bytes=$([ -n "${CONTROL:-}" ] && echo 7 || echo 700000000)
cat > e.toml << END
[[member]]
name = "m"
memory = "2GiB"
results = ["/left"]
command = ["sh", "-c", "mkdir /left; cd /left; seq 9000 | xargs touch; head -c $bytes /dev/urandom > big; echo said; sleep 1d"]
END
id=$("$LOCKSTEP_BIN" start e.toml --until 10m) || exit 2
kill "$agent" && wait "$agent" || exit 2
"$LOCKSTEP_BIN" collect "$id" --out out
"$LOCKSTEP_BIN" logs "$id" | grep -q said && [ "$(stat -c %s out/*/results/m/left/big)" = "$bytes" ]
