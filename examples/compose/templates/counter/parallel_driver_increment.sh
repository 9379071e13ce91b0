#!/bin/sh
# shellcheck source-path=SCRIPTDIR source=helper_redis.sh
. "$(dirname "$0")/helper_redis.sh"

redis incr counter | grep -x '[0-9][0-9]*' >> /tmp/acknowledged
assert sometimes "an increment goes unanswered" [ $? != 0 ]
