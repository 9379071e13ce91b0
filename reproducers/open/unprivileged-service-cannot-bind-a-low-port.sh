#!/bin/bash
# Known issue: A Compose service that is not root, or drops `NET_BIND_SERVICE`, cannot listen on a port below 1024, as it can in Docker. Give it `sysctls: [net.ipv4.ip_unprivileged_port_start=0]`.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
mkdir -p images/box/bin; cp /bin/busybox images/box/bin; for name in sh sleep httpd; do ln -s busybox images/box/bin/$name; done
run() {
    echo "services: {web: {image: box, cap_drop: [ALL], command: httpd -p 80, sysctls: [$1]}}" > c.yaml
    timeout 90 "$LOCKSTEP_BIN" run c.yaml --images images
}
run net.ipv4.ip_unprivileged_port_start=0 || exit 2
run ''
