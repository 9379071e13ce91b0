#!/bin/bash
# Known issue: After over a hundred changes of leader (fewer on a disk that never had 1,024 inodes to spare) while the objects' disk has no free inode, no batch can be deleted until something else frees some.
# Expects: `cancel --delete` makes room on a full disk, however many leaders there have been. A controller on etcd is started
# up to 20 times while the disk of its objects has no inodes left. To save time, the spare ones are taken first, as earlier leaders would.
# CONTROL=1 starts it twice.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
[ "$1" = inside ] || exec unshare --map-root-user --mount --net --pid --fork --kill-child --mount-proc env LOCKSTEP_BIN="$LOCKSTEP_BIN" bash "$0" inside
work=$(mktemp -d); cd "$work" || exit 2; trap '{ kill -9 $(jobs -p); wait; } 2> /dev/null; cd /; umount "$work/objects"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" LOCKSTEP_SERVER=http://127.0.0.1:7480 LOCKSTEP_TOKEN=a-token-that-is-long-enough-for-tls
ip link set lo up && mkdir objects && mount -t tmpfs -o nr_inodes=200 none objects || { echo 'harness: cannot mount'; exit 2; }
etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 --listen-peer-urls http://127.0.0.1:2380 2> etcd.log &
ask() { curl -s -m 30 -X "$1" -H "Authorization: Bearer $LOCKSTEP_TOKEN" -o said -w '%{http_code}' "$LOCKSTEP_SERVER/$2" | grep -q 200; }
# Starts the controller anew, and succeeds once it leads.
lead() {
    [ -z "$controller" ] || { kill "$controller"; wait "$controller"; }
    "$LOCKSTEP_BIN" controller --listen 127.0.0.1:7480 --etcd http://127.0.0.1:2379 --objects objects > log 2>&1 & controller=$!
    for _ in $(seq 600); do
        ask PUT v1/owners/nobody && return
        grep -qs 'No space left' said && break
        sleep 0.1
    done
    return 1
}
echo "member = [{ name = 'm', command = ['true'], verdict = true }]" > e.toml
lead && "$LOCKSTEP_BIN" run e.toml --detach --batch old > /dev/null || { cat log; echo 'harness: cannot submit'; exit 2; }
mv objects/log/reserve/spares objects/taken || { echo 'harness: there are no spares'; exit 2; }
for n in $(seq 200); do true > "objects/filler-$n" || break; done 2> /dev/null
[ "${CONTROL:-0}" = 1 ] && starts=2 || starts=20
for n in $(seq $starts); do lead || break; done
for _ in $(seq 12); do
    ask DELETE v1/batches/old && { echo "RIGHT: it was deleted after $n starts"; exit 0; }
    sleep 1
done
grep -qs 'No space left' said log && { echo "WRONG: after $n starts: $(cat said)"; exit 1; }
tail log said; echo 'harness: it failed for another reason'; exit 2
