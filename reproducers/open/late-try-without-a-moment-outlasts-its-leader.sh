#!/bin/bash
# Known issue: An order that names no moment, as a caller of the API may send it and as a command does after three refusals, is obeyed if it arrives after its own later try and a change of leader.
# Expects: a try that was overtaken undoes no later order, under any leader. A drain's second try is obeyed and undone, and then its first arrives.
# CONTROL=1 does not restart the controller.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
work=$(mktemp -d); cd "$work" || exit 2; trap '{ kill -9 $(jobs -p); wait; } 2> /dev/null; cd /; rm -rf "$work"' EXIT
port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
export XDG_CACHE_HOME="$work/cache" LOCKSTEP_SERVER=http://127.0.0.1:$port LOCKSTEP_TOKEN=a-token-that-is-long-enough-for-tls
broken() { echo "harness: $*"; exit 2; }
lead() {
    "$LOCKSTEP_BIN" controller --listen "127.0.0.1:$port" --data data 2>> log & controller=$!
    for _ in $(seq 300); do "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -qw up && return; sleep 0.1; done
    broken 'no host is up'
}
drain() {
    curl -s -m 30 -X PUT -H "Authorization: Bearer $LOCKSTEP_TOKEN" -H "Lockstep-Try: $1" --json '{"drain":true}' \
        -o /dev/null -w '%{http_code}' "$LOCKSTEP_SERVER/v1/hosts/a/drain"
}
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2>> log &
lead
[ "$(drain 7.1)" = 200 ] && "$LOCKSTEP_BIN" drain a --undo > /dev/null || broken 'cannot drain'
[ "${CONTROL:-0}" = 1 ] || { { kill -9 "$controller"; wait "$controller"; } 2> /dev/null; lead; }
answer=$(drain 7.0)
case $answer,$("$LOCKSTEP_BIN" hosts) in
200,*drain*) echo 'WRONG: the first try drained the host again'; exit 1;;
409,*' up '*) echo 'RIGHT: the first try was refused'; exit 0;;
esac
broken "the first try got $answer"
