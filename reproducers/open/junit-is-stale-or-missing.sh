#!/bin/bash
# Known issue: A failed command leaves an earlier green JUnit file, or none.
# Expects: the JUnit file "is written however the command ends", with an error for each episode with no verdict (docs/commands.md; promise V13).
# After a run that passed, the farm goes down. `collect --junit` and `run --junit` then exit 3. Neither may leave the earlier run's green
# report in place, or no report. A third command has a typing error in its episode file. CONTROL=1: the farm stays up, and the episodes fail.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
for outcome in true false; do printf '[[member]]\nname = "m"\ncommand = ["%s"]\nverdict = true\n' $outcome > $outcome.toml; done
lockstep run true.toml --junit green.xml > /dev/null && lockstep run false.toml --batch tonight --detach > /dev/null || broken "no run"
cp false.toml typo.toml
[ -n "${CONTROL:-}" ] || { kill $FARM; wait $FARM; FARM=; echo 'verdit = true' >> typo.toml; }
wrong=
for command in "collect tonight" "run false.toml" "run typo.toml"; do
    cp green.xml j.xml; lockstep $command --junit j.xml > /dev/null 2>&1; code=$?
    [ $code != 0 ] || broken "$command passed"
    if cmp -s green.xml j.xml; then wrong="$wrong \`$command\` (exit $code) left the earlier green report;"
    elif ! grep -qs '<error\|<failure' j.xml; then wrong="$wrong \`$command\` (exit $code) wrote none;"; fi
done
[ -z "$wrong" ] || { echo "JUnit:$wrong"; exit 1; }
echo "each command wrote a report with its error or failure"
