#!/bin/sh
# Known issue: An agent's cache never gives way to a full disk.
# Expects: a host that is short of disk costs only time, and loses no accepted episode (promises B8 and Q12). An agent with default settings
# has a disk of 300 MiB. Episodes run one after another, each with a new build of a 60 MiB file, so each fits five times over.
# DISK=290m gives `cluster-failed` in place of the hang. CONTROL=1 gives the agent `--cache 100MiB`.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m $([ "$(id -u)" = 0 ] || echo -r) sh "$0"
T=$(mktemp -d); cd "$T" || exit 2; mkdir disk; mount -t tmpfs -o size=${DISK:-300m} none disk || exit 2
trap 'exec 2>/dev/null; kill $A $C; wait; cd /; umount -l "$T/disk"; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c 2> c.log & C=$!
sleep 1; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data disk/a ${CONTROL:+--cache 100MiB} 2> a.log & A=$!
printf '[[member]]\nname = "m"\ncommand = ["test", "-s", "/server"]\nfiles = { "/server" = "server" }\nverdict = true\n' > e.toml
for build in 1 2 3 4 5 6 7; do
    yes "build $build" | head -c 60M > server; rm -rf cache out
    timeout -s KILL 40 "$LOCKSTEP_BIN" run e.toml > run.log 2>&1 && continue
    code=$?; head -n 2 run.log; "$LOCKSTEP_BIN" hosts; du -sm disk/a/work/*
    echo "build $build $([ $code = 137 ] && echo 'never ran' || echo 'ended as cluster-failed'): the disk is full of cached files that nothing uses, and the agent drops none"; exit 1
done
echo "all seven builds passed"
