#!/bin/bash
# Known issue: Once a cluster has begun to end, the forced stop no longer applies, so a guest kernel that is stuck or slow as it powers off holds the run past `real_limit`.
# Expects: with `real_limit = "5s"`, the run ends within 22 s (5 s, 10 s until it is stopped by force, and slack).
# The guest sleeps, so it is asked for nothing until the end. Its host process is stopped meanwhile. CONTROL=1 leaves that out.
LOCKSTEP_BIN=$(realpath "$(command -v "${LOCKSTEP_BIN:-lockstep}")") || exit 2
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'exec 2> /dev/null; kill -CONT $guests; kill $farm; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
under() { for child in $(pgrep -P "$1"); do echo "$child"; under "$child"; done; }
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & farm=$!
for _ in $(seq 200); do [ -s farm/env ] && break; sleep 0.1; done
. ./farm/env || exit 2
cat > e.toml <<'EOF'
real_limit = "5s"
warp = "off"
member = [{ name = "m", command = ["sh", "-c", "echo ready; exec sleep 999"], verdict = true }]
EOF
timeout -s KILL 22 "$LOCKSTEP_BIN" run e.toml --out out > said 2>&1 & run=$!
is_ready() { id=$("$LOCKSTEP_BIN" status --json | jq -r .id) && [ -n "$id" ] && "$LOCKSTEP_BIN" logs "$id" | grep -q ready; }
until is_ready 2> /dev/null; do [ $SECONDS -lt 20 ] || { cat said; exit 2; }; sleep 0.1; done
sleep 1
guests=$(for pid in $(under $farm); do [[ $(readlink "/proc/$pid/exe") = /memfd:guest* ]] && echo "$pid"; done)
[ -n "$guests" ] || { echo "harness: found no guest"; exit 2; }
[ "${CONTROL:-0}" = 1 ] || kill -STOP $guests
wait $run 2> /dev/null; code=$?
cat said
[ $code = 137 ] && { echo "WRONG: the run has not ended after 22 s"; exit 1; }
grep -q 'of real time' said || exit 2
