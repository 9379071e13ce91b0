#!/bin/bash
# Expects: a healthy cluster passes on an overlay whose folders get new inodes once Linux has dropped them from its cache.
# CONTROL=1 drops nothing. A remount drops only this mount's unused inodes, as a shortage of memory would.
export LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN")
[ -n "$INSIDE" ] || { unshare -rmn true || exit 2; INSIDE=1 exec unshare -rmn "$0"; }
L=$(realpath "$LOCKSTEP_BIN") || exit 2
T=$(mktemp -d); cd "$T" || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; umount -l over lower; cd /; [ -n "$KEEP" ] && echo "$T" || rm -rf "$T"' EXIT
ip link set lo up || exit 2; PORT=7480
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
broken() { echo "harness: $*"; exit 2; }
l() { timeout "${TO:-40}" "$L" "$@"; }
agent() { n=$1; shift; unshare --map-user=1000 --map-group=1000 "$L" agent --name $n --listen 127.0.0.1:0 --data $n "$@" 2>> $n.log & A=$!
    for _ in $(seq 100); do l hosts 2> /dev/null | grep -q "^$n .* up " && return; sleep 0.2; done; broken "no host"; }
"$L" controller --new-farm "$(date -I)" --listen 127.0.0.1:$PORT --data data 2>> c.log & C=$!
mkdir lower upper scratch over
mount -t tmpfs none lower && mount -t overlay none -o lowerdir=lower,upperdir=upper,workdir=scratch,xino=off,userxattr over || broken "no overlay"
cd over; agent a; cd ..
mkdir -p data/sub; echo 1 > data/sub/file
printf '[[member]]\nname = "m"\ncommand = ["sh", "-ec", "sleep 5; test -s /data/sub/file"]\nfiles = { "/data" = "data" }\nverdict = true\n' > e.toml
id=$(l start e.toml --until 1s) || broken "no start"
[ -n "$CONTROL" ] || mount -o remount over || broken "no remount"
l resume $id; l wait $id && exit 0
echo "BUG: nobody changed anything"; exit 1
