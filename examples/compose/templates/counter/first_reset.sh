#!/bin/sh
# shellcheck source-path=SCRIPTDIR source=helper_redis.sh
. "$(dirname "$0")/helper_redis.sh"

: > /tmp/acknowledged
[ "$(redis set counter 0)" = OK ]
