#!/bin/bash
# Known issue: A backup from just before an upgrade from 82a61bc that is restored with its `v1/mark` may not catch up from the log, so a cluster that was removed between the two is listed again.
# Expects: an etcd whose log is still there catches up, or no controller leads. Stores are edited to what 82a61bc, which kept no log, leaves.
# CONTROL=1 puts back only etcd. It needs etcd, etcdctl and jq.
case $LOCKSTEP_BIN in */*) export LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n $([ "$(id -u)" = 0 ] || echo -r) bash "$0"
work=$(mktemp -d); cd "$work" || exit 2; ip link set lo up || exit 2
trap 'exec 2> /dev/null; kill -9 $agent $controller $etcd; wait; cd /; rm -rf "$work"' EXIT
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:7480 XDG_CACHE_HOME=$work/cache
lockstep() { timeout 60 "$LOCKSTEP_BIN" "$@"; }
within() { local end=$((SECONDS + $1)); until eval "$2"; do [ $SECONDS -lt $end ] || return 1; sleep 0.1; done; }
start() {
    "$LOCKSTEP_BIN" controller --data c --etcd http://127.0.0.1:2379 --objects objects 2> c.log & controller=$!
    within 60 'grep -q "Two histories" c.log || lockstep hosts > /dev/null 2>&1' || exit 2
}
stop() { kill $controller; wait $controller; }
get() { etcdctl get --print-value-only "/lockstep/$1"; }
put() { etcdctl put "/lockstep/$1" "$2" > /dev/null || exit 2; }

etcd --data-dir e > e.log 2>&1 & etcd=$!
start
"$LOCKSTEP_BIN" agent --name a --data a 2> a.log & agent=$!
within 60 'lockstep hosts | grep -qw up' || exit 2
echo "member = [{ name = 'm', command = ['true'], verdict = true }]" > e.toml
id=$(lockstep start e.toml) && within 60 '[ -n "$(get ended/$id)" ]' || exit 2
kill $agent; wait $agent; stop

# The backup, as of 82a61bc.
rm -r objects/log objects/marks || exit 2
head=$(get head | jq -c '{format: 3, leader, term: 9, process: 1, commits: 100}')
mark=$(get mark | jq -c '{version, farm, sweeps, sure_since_s}')
ended=$(get "ended/$id") uploads=$(get "uploads/$id")
put mark "$mark"; printf %s "$mark" > objects/v1/mark; mkdir backup; cp -a objects/v1 backup/

# Its `rm`, which raised no mark, and then the upgrade.
for key in ended uploads; do etcdctl del "/lockstep/$key/$id" > /dev/null; done
rm -r "objects/v1/results/$id"; put head "$(jq -c '.commits = 101' <<< "$head")"
start
within 60 '[ -s objects/marks/last ] && [ -n "$(find objects/log -name "snapshot-*.sealed")" ]' || exit 2
lockstep status --json | grep -q "$id" && exit 2
stop

put head "$head"; put mark "$mark"; put "ended/$id" "$ended"; [ -z "$uploads" ] || put "uploads/$id" "$uploads"
[ "${CONTROL:-0}" = 1 ] || cp -a backup/v1 objects/
start
grep -q 'Two histories' c.log && exit 0
listed=$(lockstep status --json) || exit 2
if grep -q "$id" <<< "$listed"; then echo "the removed cluster is listed again"; exit 1; fi
