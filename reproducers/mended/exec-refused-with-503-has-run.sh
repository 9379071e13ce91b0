#!/bin/bash
# Expects: an `exec` that is answered with 503 has run nothing, so it is safe to repeat.
# etcd stalls for 8 s. The caller repeats its `GET` after each 503, until it gets its WebSocket. CONTROL=1: etcd does not stall. It needs etcd and curl.
case $LOCKSTEP_BIN in */*) export LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n $([ "$(id -u)" = 0 ] || echo -r) bash "$0"
T=$(mktemp -d); cd "$T" || exit 2; ip link set lo up || exit 2
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill -9 $A $C $E; wait; cd /; rm -rf "$T"' EXIT
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:7480 XDG_CACHE_HOME=$T/cache
etcd --data-dir e --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 > e.log 2>&1 & E=$!
"$LOCKSTEP_BIN" controller --data c --etcd http://127.0.0.1:2379 --objects objects 2> c.log & C=$!
"$LOCKSTEP_BIN" agent --name a --data a 2> a.log & A=$!
for _ in $(seq 100); do lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.2; done
printf '[[member]]\nname = "m"\ncommand = ["sleep", "9d"]\n' > e.toml
id=$(lockstep start e.toml --until 10s) || broken "no cluster"
[ -n "$CONTROL" ] || { kill -STOP $E; (sleep 8; kill -CONT $E) & }
sleep 1
for _ in $(seq 30); do
    code=$(curl -s -m 7 -o /dev/null -w '%{http_code}' -G -H "Authorization: Bearer $LOCKSTEP_TOKEN" -H 'Connection: upgrade' -H 'Upgrade: websocket' \
        -H 'Sec-WebSocket-Version: 13' -H 'Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==' --data-urlencode arg=sh --data-urlencode arg=-c \
        --data-urlencode 'arg=echo ran >> /root/count' "$LOCKSTEP_SERVER/v1/clusters/$id/members/m/exec")
    codes="$codes $code"; [ "$code" = 101 ] && break; sleep 0.5
done
[ "$code" = 101 ] && lockstep cp $id:m:/root/count count > /dev/null || broken "replies:$codes"
echo "replies:$codes; the command ran $(wc -l < count) times"
[ "$(wc -l < count)" = 1 ]
