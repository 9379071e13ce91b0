#!/bin/bash
# Known issue: In a cluster on two hosts, `exec` exits with 0 on an answer from a member whose files a cleaner took, if that member is on the other host.
# Expects: "a cluster that was using them fails as by a fault of its host" (docs/farm.md), before an answer that rests on them. CONTROL=1 cleans nothing. SPREAD=1 puts both on one host.
L=$(realpath "$LOCKSTEP_BIN") || exit 2
T=$(mktemp -d); cd "$T" || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; [ -n "$KEEP" ] && echo "$T" || rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
broken() { echo "harness: $*"; exit 2; }
l() { timeout "${TO:-40}" "$L" "$@"; }
agent() { n=$1; shift; "$L" agent --name $n --listen 127.0.0.1:0 --data $n "$@" 2>> $n.log & A=$!
    for _ in $(seq 100); do l hosts 2> /dev/null | grep -q "^$n .* up " && return; sleep 0.2; done; broken "no host"; }
"$L" controller --listen 127.0.0.1:$PORT --data data 2>> c.log &
agent a; agent b
mkdir tests; echo 'exit 0' > tests/new; echo 'exit 1' > tests/old; touch -d '60 days ago' tests/old
cat > e.toml <<END
spread = ${SPREAD:-2}
[[member]]
name = "client"
command = ["sleep", "1000"]
[[member]]
name = "server"
command = ["python3", "-c", """
import os, socket
s = socket.create_server(('', 80))
while True:
    c = s.accept()[0]; c.send(b'1' if os.system('set -e; for t in /tests/*; do sh \$t; done') else b'0'); c.close()"""]
files = { "/tests" = "tests" }
END
id=$(l start e.toml --until 5s) || broken "no start"
[ -n "$RUNNING" ] && { "$L" hold $id -- sleep 30 2> /dev/null & sleep 1; l resume $id; }
[ -n "$CONTROL" ] || find a b -type f -mtime +30 -delete
l exec $id client -- python3 -c 'import socket; exit(int(socket.create_connection(("server", 80)).recv(1)))' < /dev/null; code=$?
echo "the failing suite exits with $code"; sleep 1; l status $id | head -3
[ $code != 0 ]
