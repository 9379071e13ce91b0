#!/bin/sh
# HAProxy in front of several control planes, for a member named `balancer`.
set -eu
# shellcheck source=examples/kubernetes/cluster/common.sh
. /cluster/common.sh

cat > /tmp/haproxy.cfg << END
global
    maxconn 400
listen api
    bind :6443
    timeout connect 5s
    timeout client 4h
    timeout server 4h
    option httpchk GET /readyz
    option redispatch
    default-server check check-ssl verify none on-marked-down shutdown-sessions
$(members control | awk '{ print "    server", $2, $1 ":6443" }')
END
LD_LIBRARY_PATH=$programs/lib exec haproxy -db -f /tmp/haproxy.cfg
