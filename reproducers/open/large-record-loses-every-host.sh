#!/bin/sh
# Known issue: One episode within the limits locks out every host that runs it, even after its batch is deleted.
# Expects: an episode within the stated limits (250 members, 10,000 faults, short of 63 bytes a name) gets a verdict or is
# refused, and the farm goes on serving others (B8, Q1, Q18, X3, L1). Here its record is over 64 MiB, so no agent that has
# run it can ever join again, and the farm retries it on the next host until none is left. Deleting the batch and
# restarting the controller bring none back. CONTROL=1 gives the members short names, so that the record is small.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT NO_PROXY=127.0.0.1
controller() { (ulimit -d 8000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
agent() { "$L" agent --name $1 --listen 127.0.0.1:0 --data $1 2>> $1.log & A=$!; P="$P $A"; }
up() { for _ in $(seq 50); do [ "$("$L" hosts --json 2> /dev/null | grep -c '"state":"up"')" = $1 ] && return; sleep 0.2; done; return 1; }
controller; agent a1; agent a2; up 2 || { echo "no farm"; exit 2; }
python3 - "${CONTROL:-0}" <<'PY' || exit 2
import sys
a, b = ("east", "west") if sys.argv[1] == "1" else ("storage-replica-in-east-zone", "storage-replica-in-west-zone")
text = 'limit = "1d"\n'
for name, count in (a, 125), (b, 124):
    text += f'[[member]]\nname = "{name}"\ncount = {count}\ncommand = ["sleep", "100000"]\n'
text += '[[member]]\nname = "driver"\ncommand = ["sleep", "10010"]\nverdict = true\n'
text += "".join(f'[[fault]]\nat = "{n + 1}s"\npartition = [["{a}"], ["{b}"]]\n' for n in range(10000))
open("big.toml", "w").write(text)
PY
printf '[[member]]\nname = "m"\ncommand = ["sleep", "5"]\nverdict = true\n' > other.toml
timeout 20 "$L" run other.toml > /dev/null || { echo "a plain episode did not pass at first"; exit 2; }
timeout 60 "$L" run big.toml --detach --batch big
case $? in 0) ;; 2) echo "the episode was refused before it started"; exit 0;; *) echo "it could not be submitted"; exit 2;; esac
for _ in $(seq 50); do
    sleep 1
    "$L" batches --json | grep '"id":"big"' | grep -q '"state":"running"' || break
    [ "$("$L" hosts --json | grep -c '"state":"lost"')" = 2 ] && break
done
"$L" batches; "$L" cancel big --delete > /dev/null
kill $C; wait $C 2> /dev/null; controller; sleep 5; "$L" hosts
if timeout 15 "$L" run other.toml && up 2; then echo "both hosts still serve"; exit 0; fi
echo "one episode took hosts out of the farm, and they stay out after its batch is deleted and the controller restarted"; exit 1
