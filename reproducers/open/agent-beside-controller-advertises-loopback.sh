#!/bin/sh
# Known issue: An agent on the controller's machine gives peers a loopback address, and spread episodes fail.
# Expects: a farm that is set up as the manual says runs spread clusters (promises Q17 and B8). Every host runs
# `lockstep agent --server https://controller:7480`, the controller's own machine too. On that one the name is 127.0.1.1, as
# Debian's /etc/hosts has it for a machine's own name. The two machines are network namespaces.
# CONTROL=1 has the name be the machine's real address there too.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -mn $([ "$(id -u)" = 0 ] || echo -r) sh "$0"
T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2>/dev/null; kill $A $B $C $N; wait; cd /; rm -rf "$T"' EXIT
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=https://192.0.2.1:7480 XDG_CACHE_HOME=$T/cache
unshare -n sleep 200 & N=$!
sleep 0.5; ip link set lo up && ip link add here type veth peer name there netns $N && ip address add 192.0.2.1/24 dev here && ip link set here up || exit 2
nsenter -t $N -n sh -c 'ip link set lo up && ip address add 192.0.2.2/24 dev there && ip link set there up' || exit 2
"$LOCKSTEP_BIN" controller --listen 0.0.0.0:7480 --data c 2> c.log & C=$!
sleep 1
"$LOCKSTEP_BIN" agent --server https://$([ -n "$CONTROL" ] && echo 192.0.2.1 || echo 127.0.1.1):7480 --name host1 --data a 2> a.log & A=$!
nsenter -t $N -n "$LOCKSTEP_BIN" agent --name host2 --data b 2> b.log & B=$!
sleep 2; kill -0 $A 2> /dev/null || { tail -n 1 a.log; echo "the agent refused its address"; exit 0; }
"$LOCKSTEP_BIN" hosts | tee hosts; [ "$(grep -c ' up ' hosts)" = 2 ] || exit 2
printf 'spread = 2\n[[member]]\nname = "m"\ncount = 2\ncommand = ["sleep", "5"]\nverdict = true\n' > e.toml
timeout 100 "$LOCKSTEP_BIN" run e.toml && { echo "the spread cluster passed"; exit 0; }
echo "on a healthy farm of two hosts, the spread episode got no true verdict: the other host was told to dial 127.0.0.1"; exit 1
