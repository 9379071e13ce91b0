#!/bin/sh
# Known issue: A recent backup is not noticed, and later results are swept.
# Expects: a controller on an older copy of its store "logs that `another store` has used the object store, and never deletes
# the objects that no key names from before then" (promise O1). Here the copy is a few seconds older than the store that it
# replaces, as a recent `etcdctl snapshot save` is. A batch that was confirmed after the snapshot must keep its objects,
# or else be taken back whole.
# CONTROL=1 lets one sweep (a quarter of the retention; 10 minutes by default) pass between the snapshot and the restore.
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C $E; wait; cd /; rm -rf "$T"' EXIT
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); ETCD=http://127.0.0.1:$(port); PEER=http://127.0.0.1:$(port)
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache ETCDCTL_API=3
MEMBER="--name e --initial-cluster e=$PEER --initial-advertise-peer-urls $PEER"
store() { etcd $MEMBER --data-dir "$1" --listen-client-urls $ETCD --advertise-client-urls $ETCD --listen-peer-urls $PEER 2>> e.log & E=$!
    for _ in $(seq 50); do etcdctl --endpoints $ETCD get x > /dev/null 2>&1 && return; sleep 0.2; done; exit 2; }
controller() { "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --etcd $ETCD --objects "$T/objects" --retention 32s 2> "$1" & C=$!; }
store live; controller first.log; sleep 1
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
sleep 1; etcdctl --endpoints $ETCD snapshot save backup > /dev/null 2>&1 || exit 2
printf '[[member]]\nname = "m"\ncommand = ["echo", "confirmed"]\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 5 --batch later > /dev/null || exit 2
[ -z "$CONTROL" ] || sleep 9
kill $C $E; wait $C $E 2> /dev/null
before=$(find objects/v1/results -type f | wc -l); [ "$before" -gt 0 ] || exit 2
etcdctl snapshot restore backup $MEMBER --data-dir restored > /dev/null 2>&1 || exit 2
store restored; controller second.log
sleep 8; timeout 10 "$LOCKSTEP_BIN" collect later --out back > /dev/null 2>&1
[ "$(cat back/*/m.stdout 2> /dev/null | grep -c confirmed)" = 5 ] && { echo "the controller took the later batch back"; exit 0; }
sleep 44
after=$(find objects/v1/results -type f | wc -l); warned=$(grep -c 'another store' second.log)
[ "$after" = "$before" ] && [ "$warned" -gt 0 ] && { echo "the controller warned, and kept all $before objects"; exit 0; }
echo "on the restored store the controller logged 'another store' $warned times, and $after of the later copy's $before objects are left"; exit 1
