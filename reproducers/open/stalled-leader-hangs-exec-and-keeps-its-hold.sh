#!/bin/bash
# Known issue: A stalled leader hangs `exec`, and keeps its hold.
# Expects: when the leader stalls, another takes over, and "`exec` and `forward` connections are cut" (docs/farm.md, "When things fail";
# promises Q9, C6, C7). So the `exec` ends with an error, and once its caller has gone the paused cluster is paused again and can warp.
# The leader gets SIGSTOP and stays so. CONTROL=1: it gets SIGKILL. It needs etcd.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
read -r etcd peer port0 port1 < <(python3 -c 'import socket; all = [socket.create_server(("127.0.0.1", 0)) for _ in range(4)]; print(*[s.getsockname()[1] for s in all])')
L=http://127.0.0.1; export LOCKSTEP_SERVER=$L:$port0,$L:$port1; mkdir objects
etcd --data-dir etcd --listen-client-urls $L:$etcd --advertise-client-urls $L:$etcd --listen-peer-urls $L:$peer \
    --initial-advertise-peer-urls $L:$peer --initial-cluster default=$L:$peer > etcd.log 2>&1 &
role() { curl -s --noproxy '*' -m 1 $L:$1/readyz | grep -q $2; }
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$port0 --advertise $L:$port0 --etcd $L:$etcd --objects objects 2> c0.log & LEADER=$!
for _ in $(seq 100); do role $port0 leading && break; sleep 0.2; done
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$port1 --advertise $L:$port1 --etcd $L:$etcd --objects objects 2> c1.log &
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log & AGENT=$!
for _ in $(seq 100); do role $port1 following && lockstep hosts | grep -qw up && break; sleep 0.2; done
role $port0 leading && lockstep hosts | grep -qw up || broken "the farm did not start"
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "while sleep 60; do echo tick; done"]\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
"$LOCKSTEP_BIN" exec $id m -- sh -c 'echo begun; sleep 99999' < /dev/null > said & caller=$!
for _ in $(seq 50); do [ -s said ] && break; sleep 0.1; done; [ -s said ] || broken "the command did not start"
kill -$([ -n "${CONTROL:-}" ] && echo KILL || echo STOP) $LEADER
for _ in $(seq 75); do role $port1 leading && break; sleep 0.2; done; role $port1 leading || broken "no takeover"
wrong=
for _ in $(seq 30); do kill -0 $caller 2> /dev/null && sleep 1; done
kill $caller 2> /dev/null && wrong="\`exec\` still hung 30 s after the takeover;"
for _ in $(seq 20); do state=$(lockstep status $id | head -1); case $state in *paused*) break;; esac; sleep 1; done
case $state in *paused*) ;; *) wrong="$wrong 20 s after its caller had gone, the paused cluster was still held and running ($state)";; esac
[ -z "$wrong" ] || { echo "$wrong"; exit 1; }
echo "the connection was cut, and the cluster was paused again"
