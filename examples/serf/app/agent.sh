#!/bin/sh
# usage: agent.sh ADDRESS ZONE
exec serf agent -bind "$1" -rpc-addr "$1:7373" -tag "zone=$2" -log-level warn -retry-join "seed$((${1##*.} % 3))" \
    -retry-join seed0 -retry-interval 1s
