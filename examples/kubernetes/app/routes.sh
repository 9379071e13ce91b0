#!/bin/sh
# Routes 10.244.N.0/24, the addresses of nodeN's pods, through that node.
set -eu
while read -r address name; do
    case $name in
    "$(hostname)") ;;
    node[0-9]*) ip route add "10.244.${name#node}.0/24" via "$address" ;;
    esac
done < /etc/hosts
