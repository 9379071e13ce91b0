#!/bin/sh
# Known issue: On a full etcd, `collect` of a running batch saves nothing and never ends.
# Expects: on a full etcd "what has ended can still be collected", and a request that cannot go on says `the store is full`
# (promise Q16). A batch has five verdicts and more in its queue when etcd reaches its quota. `collect` must save the five, and end.
# CONTROL=1 cancels the batch before etcd is full.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C $E; wait; cd /; rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); ETCD=http://127.0.0.1:$(port); PEER=http://127.0.0.1:$(port)
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache ETCDCTL_API=3 ETCDCTL_ENDPOINTS=$ETCD
etcd --data-dir etcd --quota-backend-bytes 8000000 --listen-client-urls $ETCD --advertise-client-urls $ETCD --listen-peer-urls $PEER 2> e.log & E=$!
for _ in $(seq 50); do etcdctl put other 1 > /dev/null 2>&1 && break; sleep 0.2; done
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --etcd $ETCD --objects objects 2> c.log & C=$!
sleep 1; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
for n in 1 2 3 4 5; do printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > quick$n.toml; done
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\nverdict = true\n' > slow.toml
"$LOCKSTEP_BIN" run quick?.toml slow.toml --batch b --detach > /dev/null || exit 2
for _ in $(seq 50); do "$LOCKSTEP_BIN" batches b --json | grep -q '"passed":5' && break; sleep 0.2; done
[ -z "$CONTROL" ] || "$LOCKSTEP_BIN" cancel b > /dev/null
head -c 900000 /dev/urandom | base64 > big; for _ in $(seq 12); do etcdctl put other < big > /dev/null 2>&1; done
sleep 3; "$LOCKSTEP_BIN" cancel none 2>&1 | grep -q 'the store is full' || exit 2
timeout -s KILL 75 "$LOCKSTEP_BIN" collect b > collect.log 2>&1; code=$?; tail -n 2 collect.log
saved=$(find out -path '*quick*' -name report.json | wc -l)
[ "$saved" = 5 ] && [ $code != 137 ] && { echo "collect saved the 5 verdicts, and exited with $code"; exit 0; }
echo "on a full etcd, collect saved $saved of the 5 verdicts that were there, and $([ $code = 137 ] && echo 'still hung after 75 s' || echo "exited with $code")"; exit 1
