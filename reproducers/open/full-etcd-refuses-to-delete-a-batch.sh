#!/bin/bash
# Known issue: While etcd is full and the farm may not compact it, `cancel --delete` is refused like any other write.
# CONTROL=1 leaves etcd its room.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef XDG_CACHE_HOME=$T/cache ETCDCTL_API=3
store() { URL=http://127.0.0.1:$(port); PEER=http://127.0.0.1:$(port)
    etcd --data-dir "$@" --initial-cluster default=$PEER --initial-advertise-peer-urls $PEER --listen-peer-urls $PEER --listen-client-urls $URL --advertise-client-urls $URL 2>> etcd.log & }
controller() { PORT=$(port); export LOCKSTEP_SERVER=http://127.0.0.1:$PORT
    "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --etcd $URL "$@" 2>> c.log &
    for _ in $(seq 120); do timeout 10 "$LOCKSTEP_BIN" batches > /dev/null 2>&1 && return; sleep 0.5; done; return 1; }
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > e.toml
store etcd --quota-backend-bytes 2000000; controller --objects "$T/objects" --etcd-compaction never || exit 2
"$LOCKSTEP_BIN" run e.toml --batch b --detach > /dev/null || exit 2
if [ -z "$CONTROL" ]; then
    for _ in $(seq 200); do head -c 200000 /dev/zero | etcdctl --endpoints $URL put other > /dev/null 2>&1 || break; done
    etcdctl --endpoints $URL alarm list | grep -q NOSPACE || exit 2
fi
timeout 60 "$LOCKSTEP_BIN" cancel b --delete || exit 1
