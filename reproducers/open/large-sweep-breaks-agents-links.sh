#!/bin/sh
# Known issue: A large sweep keeps breaking agents' links, which fails other users' requests.
# Expects: a sweep within the stated limits (250 members, 10,000 branches, 20 faults each) runs or is refused, and other
# users' work goes on (B8, Q1, X3, L1). Here each trunk's launch carries all 10,000 branches, in one message of over
# 64 MiB. The agent drops its link at each, so the batch never starts, and other users' episodes lose attempts and their
# requests get 503 for as long as it is queued. CONTROL=1 draws one fault for each branch.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT NO_PROXY=127.0.0.1
controller() { (ulimit -d 8000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
agent() { "$L" agent --name $1 --listen 127.0.0.1:0 --data $1 2>> $1.log & A=$!; P="$P $A"; }
up() { for _ in $(seq 50); do [ "$("$L" hosts --json 2> /dev/null | grep -c '"state":"up"')" = $1 ] && return; sleep 0.2; done; return 1; }
controller; agent a1; up 1 || { echo "no farm"; exit 2; }
cat > sweep.toml <<TOML
limit = "1d"
fork_at = "1s"
[[member]]
name = "node"
count = 249
command = ["sleep", "100000"]
[[member]]
name = "driver"
command = ["sleep", "1000"]
verdict = true
[[sweep]]
count = 10000
faults = $([ "$CONTROL" = 1 ] && echo 1 || echo 20)
actions = ["partition"]
TOML
printf '[[member]]\nname = "m"\ncommand = ["sleep", "3000"]\nverdict = true\n' > other.toml
id=$("$L" start other.toml --until 1s) || exit 2
timeout 60 "$L" run sweep.toml --detach --batch sweep --jobs 2
case $? in 0) ;; 2) echo "the sweep was refused before it started"; exit 0;; *) echo "it could not be submitted"; exit 2;; esac
refused=0
for n in $(seq 60); do timeout 10 "$L" fault "$id" heal > /dev/null 2>> other.log || refused=$((refused + 1)); sleep 0.3; done
"$L" batches; sort other.log | uniq -c; tail -n 1 a1.log
drops=$(grep -c 'no link to a controller' a1.log)
[ "$drops" = 0 ] && [ $refused = 0 ] && { echo "the agent kept its link, and the other user was served"; exit 0; }
echo "on a healthy farm the agent lost its link $drops times, and $refused of another user's 60 requests failed"; exit 1
