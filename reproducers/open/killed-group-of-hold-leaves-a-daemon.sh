#!/bin/bash
# Known issue: SIGKILL to the whole process group of `lockstep hold` leaves those of its command's children that have left the group, as daemons do.
# Expects: all that the command started ends with its hold. CONTROL=1 kills only `hold` itself.
work=$(mktemp -d); cd "$work" || exit 2
trap 'exec 2> /dev/null; kill -9 $(cat daemon) $(jobs -p); wait; cd /; rm -rf "$work"' EXIT
port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$port XDG_CACHE_HOME=$work/cache
within() { for _ in $(seq $(($1 * 10))); do eval "$2" && return; sleep 0.1; done; return 1; }
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$port --data data 2> controller.log &
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> agent.log &
within 60 '"$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q " up "' || exit 2
printf '[[member]]\nname = "m"\ncommand = ["sleep", "infinity"]\n' > e.toml
id=$("$LOCKSTEP_BIN" start e.toml --until 1s) || exit 2
setsid "$LOCKSTEP_BIN" hold "$id" -- setsid --fork --wait sh -c 'echo $$ > daemon; exec sleep 600' & hold=$!
within 60 '[ -s daemon ]' || exit 2
if [ "${CONTROL:-0}" = 1 ]; then kill -9 $hold; else kill -STOP -- -$hold; kill -9 -- -$hold; fi
within 5 '! grep -qs "^State:.[RS]" /proc/$(cat daemon)/status' || { echo "the daemon lives on"; exit 1; }
