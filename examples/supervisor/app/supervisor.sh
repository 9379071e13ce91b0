# shellcheck shell=sh
# usage: supervisor.sh SHELL...
# Restarts a worker with exponential backoff for three minutes, stops it, and checks what happened.
cd /tmp || exit
mkfifo output
: > events
started=$(date +%s)
note() { echo "$(($(date +%s) - started)) $*" | tee -a events; }
fail() { echo "FAILED: $*" >&2; exit 1; }

trap 'stopping=yes; kill "$worker"' USR1
(sleep 180; kill -USR1 $$) &

backoff=1
while [ -z "$stopping" ]; do
    while read -r line; do note "$line"; done < output &
    logger=$!
    "$@" /app/worker.sh > output &
    worker=$!
    wait "$worker"
    status=$?
    wait "$logger"
    [ -n "$stopping" ] && break
    [ "$status" = 3 ] || fail "the worker exited with $status"
    note "backoff $backoff"
    sleep "$backoff"
    backoff=$((backoff * 2))
done

story=$(cut -d ' ' -f 2- events | uniq | tr '\n' ',')
expected='HEALTHY,backoff 1,backoff 2,backoff 4,backoff 8,backoff 16,backoff 32,HEALTHY,stopped,'
[ "$story" = "$expected" ] || fail "expected $expected but saw $story"
awk '$1 < due { exit 1 } $2 == "backoff" { due = $1 + $3 }' events || fail "a backoff was cut short"
ended=$(tail -n 1 events | cut -d ' ' -f 1)
[ $((ended >= 180 && ended <= 185)) = 1 ] || fail "the worker stopped after $ended s, not 180 s"
echo "ok: $story"
