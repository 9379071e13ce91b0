#!/bin/bash
# Known issue: A new farm on an empty etcd that is given another farm's `--objects` and etcd prefix takes that farm over, and deletes its results by its own retention.
# It cannot tell itself from that farm on a new etcd. CONTROL=1 gives it a folder of its own.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef XDG_CACHE_HOME=$T/cache ETCDCTL_API=3
store() { URL=http://127.0.0.1:$(port); PEER=http://127.0.0.1:$(port)
    etcd --data-dir "$@" --initial-cluster default=$PEER --initial-advertise-peer-urls $PEER --listen-peer-urls $PEER --listen-client-urls $URL --advertise-client-urls $URL 2>> etcd.log & }
controller() { PORT=$(port); export LOCKSTEP_SERVER=http://127.0.0.1:$PORT
    "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --etcd $URL "$@" 2>> c.log &
    for _ in $(seq 120); do timeout 10 "$LOCKSTEP_BIN" batches > /dev/null 2>&1 && return; sleep 0.5; done; return 1; }
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > e.toml
store first; controller --objects "$T/objects" || exit 2
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log &
timeout 60 "$LOCKSTEP_BIN" run e.toml --batch b > /dev/null || exit 2
store second; controller --objects "$T/objects$CONTROL" --retention 1s || { echo "the second farm refused the folder"; exit 0; }
for _ in $(seq 40); do
    [ -n "$(find objects/v1/results -type f)" ] || { echo "the second farm deleted results that were to stay for 7 days"; exit 1; }
    sleep 0.5
done
echo "the first farm's results are still there"
