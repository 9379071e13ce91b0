#!/bin/sh
# shellcheck source-path=SCRIPTDIR source=helper_redis.sh
. "$(dirname "$0")/helper_redis.sh"

until [ "$(redis ping)" = PONG ]; do
    sleep 1
done
counter=$(redis get counter)
assert always "every acknowledged increment is counted" [ "${counter:-0}" -ge "$(wc -l < /tmp/acknowledged)" ]
