#!/bin/bash
# Known issue: `cp` of `/run` panics the guest kernel.
# Expects: `cp` gives a member's folder or fails, and the cluster "goes on as if nobody had asked" (docs/commands.md; promises C9, R4).
# The folder is /run, where programs keep pid files and sockets. CONTROL=1: it is /run/app.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "mkdir /run/app; echo 2 > /run/app/pid; sleep 100"]\nverdict = true\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
lockstep cp $id:m:/run${CONTROL:+/app} copy
lockstep resume $id > /dev/null 2>&1; said=$(timeout 20 "$LOCKSTEP_BIN" wait $id); code=$?
echo "after the copy, the cluster gave: $said"; [ $code = 0 ] || exit 1
