#!/bin/bash
# Known issue: A test template that lies one folder too deep is ignored if a sound one lies beside it, and the run passes.
# Expects: a run in which a driver could never be run is no pass. CONTROL=1 leaves the sound template out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
[ -x /bin/busybox ] || { echo "it needs a static /bin/busybox"; exit 2; }
script() { mkdir -p "$(dirname "$1")"; printf '#!/bin/sh\n%s\n' "$2" > "$1"; chmod +x "$1"; }
script images/box/bin/setup 'echo "{\"antithesis_setup\": {\"status\": \"complete\"}}" >> "$ANTITHESIS_OUTPUT_DIR/sdk.jsonl"; sleep 1d'
for name in sh sleep; do cp /bin/busybox images/box/bin/$name; done
script tests/more/failing/parallel_driver_check 'exit 1'
[ "$CONTROL" = 1 ] || script tests/sound/parallel_driver_load 'sleep 1'
echo "services: {workload: {image: box, command: /bin/setup, volumes: ['./tests:/opt/antithesis/test/v1']}}" > c.yaml
timeout 90 "$LOCKSTEP_BIN" run c.yaml --images images --duration 30s && { echo "the run passed without the failing driver"; exit 1; }
jq -e '.reason | contains("driver")' out/*/report.json || exit 2
