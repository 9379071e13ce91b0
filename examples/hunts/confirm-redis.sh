#!/bin/bash
# Repeats the Redis hunt's finding on plain Linux, with no Lockstep: the master is cut off from the other two nodes.
# Each node is a network namespace, inside one more that holds the driver, so this machine's own network is not touched.
# Needs root and iproute2, and takes three minutes. With the argument `calm` there is no partition, and nothing is lost.
set -euo pipefail
[ $$ = 1 ] || exec unshare --net --pid --mount-proc --fork --kill-child \
    --time --monotonic "-$(cut -d. -f1 /proc/uptime)" "$0" "$@"
app=$(realpath "$(dirname "$0")/app")
export PYTHONPATH=$app/../../../python/src
mount -t tmpfs scratch /run
cd /run

ip link add name lan type bridge
ip address add 10.0.0.4/24 dev lan
ip link set lan up
for n in 1 2 3; do
    ip netns add node$n
    ip link add name port$n master lan up type veth peer name eth0 netns node$n
    ip -n node$n address add 10.0.0.$n/24 dev eth0
    ip -n node$n link set eth0 up
    ip -n node$n link set lo up
    mkdir node$n
    (cd node$n && exec ip netns exec node$n sh "$app/sentinel.sh" 10.0.0.$n 10.0.0.1 > log) &
done
python3 "$app/sentinel.py" 10.0.0.{1,2,3} &
driver=$!

routes() {
    for n in 2 3; do
        ip -n node1 route "$1" blackhole 10.0.0.$n
        ip -n node$n route "$1" blackhole 10.0.0.1
    done
}
if [ "${1-}" != calm ]; then
    sleep 14
    routes add
    sleep 10
    routes delete
fi
wait $driver
