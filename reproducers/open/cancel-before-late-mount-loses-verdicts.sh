#!/bin/sh
# Known issue: A cancel before a late mount loses every confirmed verdict of the batch.
# Expects: "Objects are missing when a controller takes over, as before a late mount" loses nothing (promise Q11), and after `cancel` a
# batch's "verdicts and output so far can still be collected" (Q3). A controller starts before its objects folder is mounted. Its batch
# says that it cannot go on, and is cancelled. Then the folder is mounted. CONTROL=1 cancels it after the mount.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m $([ "$(id -u)" = 0 ] || echo -r) sh "$0"
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $C; wait; cd /; umount -l "$T/objects"; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
controller() { "$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c --objects "$T/objects" 2>> c.log & C=$!; sleep 1; }
mkdir share objects; mount --bind share objects || exit 2
controller; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 100000 --batch b --detach > /dev/null || exit 2
passed() { "$LOCKSTEP_BIN" batches b --json | grep -o '"passed":[0-9]*' | cut -d: -f2; }
for _ in $(seq 300); do [ "$(passed)" -ge 50 ] && break; sleep 0.05; done
kill $A $C; wait; umount objects; controller
confirmed=$(passed); [ "$confirmed" -ge 50 ] && [ "$confirmed" -lt 1000 ] || exit 2
[ -n "$CONTROL" ] || "$LOCKSTEP_BIN" cancel b > /dev/null
sleep 2; mount --bind share objects; sleep 3
"$LOCKSTEP_BIN" cancel b > /dev/null; sleep 1
"$LOCKSTEP_BIN" collect b --brief > collect.log 2>&1; collected=$(find out -name report.json | wc -l)
[ "$collected" -ge "$confirmed" ] && { echo "all $confirmed confirmed verdicts were collected"; exit 0; }
head -n 1 collect.log
echo "with every object back, $collected of $confirmed confirmed verdicts can be collected: they were moved out of the store into the bare mount point"; exit 1
