#!/bin/bash
# Expects: a cluster whose host is unreachable is reported failed after its patience. CONTROL=1 sends a second request.
work=$(mktemp -d); trap 'kill -CONT $agent; kill $farm; wait; rm -rf "$work"' EXIT
"$LOCKSTEP_BIN" up --new-farm "$(date -I)" --data "$work/farm" > /dev/null 2>&1 & farm=$!
until [ -e "$work/farm/env" ]; do kill -0 $farm || exit 2; sleep 0.1; done
# shellcheck source=/dev/null
. "$work/farm/env"
printf 'patience = "10s"\nwarp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "500"]\nverdict = true\n' > "$work/e.toml"
id=$("$LOCKSTEP_BIN" start "$work/e.toml") || exit 2
agent=$("$LOCKSTEP_BIN" hosts --json | grep -o '"pid": *[0-9]*' | tr -dc 0-9)
ask() { curl -sf --max-time 40 -H "Authorization: Bearer $LOCKSTEP_TOKEN" "$LOCKSTEP_SERVER/v1/$1" > /dev/null; }
kill -STOP "$agent" || exit 2
[ -z "${CONTROL:-}" ] || { sleep 8; ask hosts; } &
ask "clusters/$id/wait"
case $? in 0) exit 0;; 28) echo "no answer in 40 s"; exit 1;; *) exit 2;; esac
