#!/bin/bash
# Known issue: A lost hold leaves its command's children running.
# Expects: "If the hold is lost, it kills the command and exits with 3" (docs/commands.md; promise C6), so that no client goes on talking to a
# cluster that warps. The command is a script that runs a client, and the farm is paused for longer than the hold's lease.
# CONTROL=1: the script ends in `exec`, so the client is the command itself.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
printf 'limit = "1000d"\n[[member]]\nname = "m"\ncommand = ["sleep", "99999999"]\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
echo 'echo $$ > client.pid; exec sleep 60' > client.sh; printf '%s sh client.sh\necho done\n' "${CONTROL:+exec}" > test.sh
"$LOCKSTEP_BIN" hold $id -- sh test.sh > /dev/null & caller=$!
for _ in $(seq 50); do [ -s client.pid ] && break; sleep 0.1; done; OTHERS=$(cat client.pid) || broken "the command did not start"
kill -STOP $FARM; sleep 7; kill -CONT $FARM
for _ in $(seq 100); do kill -0 $caller 2> /dev/null && sleep 0.1; done; kill $caller 2> /dev/null && broken "the hold was not lost"
wait $caller; code=$?; sleep 1
grep -qs '^State:.[RS]' /proc/$OTHERS/status && { echo "\`hold\` exited $code and said that the command was stopped, but its client still runs"; exit 1; }
OTHERS=; echo "the client was stopped"
