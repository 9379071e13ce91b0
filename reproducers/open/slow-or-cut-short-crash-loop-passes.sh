#!/bin/bash
# Known issue: A Compose service that keeps exiting with errors and restarting has only notices if each run lasts a minute, or if a verdict member ends the episode, or a fault stops the service for good, within about two minutes.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
mkdir -p images/box/bin; cp /bin/busybox images/box/bin; for name in sh sleep httpd; do ln -s busybox images/box/bin/$name; done
passes() {
    echo "services: {db: {image: box, restart: always, command: sh -c 'sleep $1; exit 2'}, other: {image: box, command: sleep 100}}" > c.yaml
    printf 'compose = "c.yaml"\ncomputing = "free"\nfork_at = "0s"\n%s' "$2" > e.toml
    timeout 90 "$LOCKSTEP_BIN" run e.toml --images images
    case $? in 0) code=1;; 1) ;; *) exit 2;; esac
}
code=0
passes 70 'duration = "20m"'
passes 1 'service.other.verdict = true'
passes 1 'fault = [{ at = "90s", kill = "db" }]'
exit $code
