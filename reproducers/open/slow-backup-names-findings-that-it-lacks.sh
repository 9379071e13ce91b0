#!/bin/bash
# Known issue: A backup that is copied while a search makes a finding can name that finding and lack its results, so `collect` fails after the restore.
# CONTROL=1 copies at once, with no work between the listing and the copy.
L=$(realpath "$LOCKSTEP_BIN"); T=$(mktemp -d); cd "$T" || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; [ -n "$KEEP" ] && echo "$T" || rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); URL=http://127.0.0.1:$(port); PEER=http://127.0.0.1:$(port)
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache ETCDCTL_API=3
stop() { kill -9 "$@"; wait "$@" 2> /dev/null; }
broken() { echo "harness: $*"; exit 2; }
answers() { for _ in $(seq 40); do timeout 10 "$L" batches > /dev/null 2>&1 && return; sleep 0.5; done; return 1; }
store() { # FOLDER [FLAGS]
    etcd --data-dir "$@" --initial-cluster default=$PEER --initial-advertise-peer-urls $PEER --listen-peer-urls $PEER --listen-client-urls $URL --advertise-client-urls $URL 2>> etcd.log & E=$!
    for _ in $(seq 60); do etcdctl --endpoints $URL get x > /dev/null 2>&1 && return; sleep 0.3; done; broken "etcd did not start"; }
controller() { "$L" controller --listen 127.0.0.1:$PORT --etcd $URL --objects "$T/objects" "$@" 2>> c.log & C=$!; }
names() { timeout 20 "$L" batches --json | jq -r .id | sort | xargs; }
store etcd; controller; answers || broken "no leader"
agent() { "$L" agent --name a --data a --cores 1 --listen 127.0.0.1:0 2>> a.log & A=$!; }
printf 'fork_at = "1s"\n[[member]]\nname = "m"\ncommand = ["sh", "-c", "n=0; while [ $n -lt 50 ]; do a=$(date +%%s); sleep 1; [ $(($(date +%%s) - a)) -lt 3 ] || exit 1; n=$((n+1)); done"]\nverdict = true\n[[sweep]]\ncount = 4\nactions = ["freeze"]\nmembers = ["m"]\n' > s.toml
"$L" search s.toml --for 12s --batch s --detach > /dev/null || broken "no search"; sleep 3
mkdir backup; etcdctl --endpoints $URL snapshot save backup/etcd.db > /dev/null 2>&1 || broken "no backup"
(cd objects; find v1 -type f > ../files); grep -q spare files || broken "no spare"
copy() { (cd objects; xargs cp -a --parents -t ../backup < ../files 2> /dev/null); }
[ -z "$CONTROL" ] || copy
agent; timeout 60 "$L" collect s --out first > /dev/null 2>&1; [ $? = 1 ] || broken "no finding"; [ -n "$CONTROL" ] || copy
stop $C $E $A; rm -r etcd objects/* a
cp -a backup/v1 objects/
etcdctl snapshot restore backup/etcd.db --data-dir etcd --initial-cluster default=$PEER --initial-advertise-peer-urls $PEER > /dev/null 2>&1 || broken "no restore"
store etcd; controller; answers || broken "no leader"; agent
timeout 50 "$L" collect s > said 2>&1; code=$?; tail -n 5 said; echo "collect: $code"; [ $code = 1 ] || exit 1
