#!/bin/sh
# Known issue: A full object store is never freed, by `cancel --delete` or by retention.
# Expects: results are deleted `--retention` after their batch ends, and `cancel --delete` keeps nothing (promises Q5 and Q3).
# So a farm whose own results have filled the disk of `--objects` gets room again, and its queue goes on (Q10, B8).
# Here batch `old` has ended, and batch `new` fills the rest of the disk. Then `old` is deleted, and also outlives the retention.
# CONTROL=1 has a disk that is large enough for both.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m $([ "$(id -u)" = 0 ] || echo -r) sh "$0"
T=$(mktemp -d); cd "$T" || exit 2; mkdir disk; mount -t tmpfs -o size=$([ -n "$CONTROL" ] && echo 64m || echo 8m) none disk || exit 2
trap 'exec 2>/dev/null; kill $A $C; wait; cd /; umount -l "$T/disk"; rm -rf "$T"' EXIT
PORT=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT XDG_CACHE_HOME=$T/cache
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$PORT --data c --objects "$T/disk/objects" --retention 20s 2> c.log & C=$!
sleep 1; "$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & A=$!
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c 3000000 /dev/urandom | base64"]\nverdict = true\n' > old.toml
printf '[[member]]\nname = "m"\ncommand = ["echo", "done"]\nverdict = true\n' > new.toml
"$LOCKSTEP_BIN" run old.toml --batch old --brief > /dev/null || exit 2
"$LOCKSTEP_BIN" run new.toml --repeat ${REPEAT:-300} --batch new --detach > /dev/null || exit 2
is_done() { "$LOCKSTEP_BIN" batches new --json | grep -q '"state":"finished"'; }
for _ in $(seq 50); do is_done && break; grep -q 'No space left' c.log && break; sleep 0.2; done
# The farm may leave a last block or two. Another file on that disk, such as a log, takes those.
[ -n "$CONTROL" ] || for _ in $(seq 40); do dd if=/dev/zero of=disk/log bs=4k count=50 oflag=append conv=notrunc 2> /dev/null; sleep 0.05; done
df -k disk | tail -n 1
"$LOCKSTEP_BIN" cancel old --delete || exit 2
for _ in $(seq 60); do
    is_done && [ -z "$(find disk/objects -type f -size +1000k)" ] && { echo "the deleted batch's results went, and the other batch finished"; exit 0; }
    sleep 1
done
df -k disk | tail -n 1; grep 'cannot delete' c.log | tail -n 1; "$LOCKSTEP_BIN" batches
echo "60 s after cancel --delete, and three times the retention, the batch's results still take half of the full disk, and the queue stands still"; exit 1
