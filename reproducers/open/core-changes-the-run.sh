#!/bin/bash
# Known issue: `core` changes the run.
# Expects: `core` "changes nothing in the cluster" (docs/commands.md; promise C9), and with free computing a seed and a date name one run (T13).
# A program prints its own RSS at the end. The episode runs twice, and the second time a core is saved on the way. CONTROL=1: no core is saved.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
cat > e.toml <<'END'
computing = "free"
seed = 1
date = "2027-01-01T00:00:00Z"
[[member]]
name = "m"
command = ["python3", "-c", "import time; time.sleep(10); print(*[line.split()[1] for line in open('/proc/self/status') if 'VmRSS' in line])"]
verdict = true
END
for round in plain core; do
    id=$(lockstep start e.toml --until 5s) || broken "no cluster"
    [ $round = plain ] || [ -n "${CONTROL:-}" ] || lockstep core $id m 2 --out core > /dev/null || broken "no core"
    lockstep resume $id > /dev/null; lockstep wait $id > /dev/null || broken "no pass"
    lockstep logs $id m > $round.rss
done
cmp -s plain.rss core.rss || { echo "the program saw an RSS of $(cat plain.rss) kB, and of $(cat core.rss) kB after a core was saved"; exit 1; }
echo "the program saw the same"
