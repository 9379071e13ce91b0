#!/bin/sh
# Known issue: One etcd member on an old disk makes the farm forget a confirmed batch.
# Expects: a batch that `run --detach` confirmed gets its verdicts (promises Q1 and B8), though one of three etcd members comes back on an old disk.
# The third member is down while the batch is accepted. Then the first stops, and the second returns on a copy of its disk from before the batch,
# and elects a leader with the third. The first never loses its disk, and nor does the object store. CONTROL=1 gives the second its own disk back.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C $E1 $E2 $E3; wait; cd /; rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
for n in 1 2 3; do eval "URL$n=http://127.0.0.1:$(port) PEER$n=http://127.0.0.1:$(port)"; done
PORT=$(port)
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache ETCDCTL_API=3
member() { eval "url=\$URL$1 peer=\$PEER$1"
    etcd --name e$1 --data-dir e$1 --initial-cluster e1=$PEER1,e2=$PEER2,e3=$PEER3 --initial-advertise-peer-urls $peer --listen-peer-urls $peer \
        --listen-client-urls $url --advertise-client-urls $url 2>> e$1.log &
    eval "E$1=$!"; }
stop() { kill -9 "$@"; wait "$@" 2> /dev/null; }
answers() { for _ in $(seq 40); do timeout 10 "$LOCKSTEP_BIN" batches > /dev/null 2>&1 && return; sleep 0.5; done; return 1; }
member 1; member 2; member 3
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --etcd $URL1,$URL2,$URL3 --objects "$T/objects" 2> c.log & C=$!
answers || exit 2
stop $E2; cp -a e2 old; member 2; sleep 3
stop $E3; sleep 3; answers || exit 2
printf '[[member]]\nname = "m"\ncommand = ["echo", "confirmed"]\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 5 --batch nightly --detach > /dev/null || exit 2
stop $E1 $E2
[ -n "$CONTROL" ] || { rm -rf e2; mv old e2; }
member 2; member 3; sleep 8; member 1; sleep 3; answers
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
timeout 45 "$LOCKSTEP_BIN" collect nightly --out out > collect.log 2>&1
got=$(cat out/*/m.stdout 2> /dev/null | grep -c confirmed)
echo "$got of the 5 accepted episodes got a verdict: $(tail -n 1 collect.log)"; [ "$got" = 5 ]
