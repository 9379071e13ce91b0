#!/bin/bash
# Known issue: `cp` keeps neither times nor all modes.
# Expects: with `lockstep cp`, "Links, modes and times are kept" (docs/commands.md; promise C9).
# The member has a file dated 2001, a hard link to it, and a folder with mode 1777. Only the file's time decides the exit code.
# CONTROL=1: the same request through the HTTP API, unpacked with tar.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
cat > e.toml <<'END'
[[member]]
name = "m"
command = ["sh", "-c", "mkdir -p /d/tmp; chmod 1777 /d/tmp; echo a > /d/old; ln /d/old /d/hard; touch -d @1000000000 /d/old; sleep 1000"]
END
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
if [ -n "${CONTROL:-}" ]; then
    curl -sSf --noproxy '*' -H "Authorization: Bearer $LOCKSTEP_TOKEN" "$LOCKSTEP_SERVER/v1/clusters/$id/members/m/files?path=/d" | tar xp
else
    lockstep cp $id:m:/d d > /dev/null
fi || broken "the copy failed"
echo "the folder's mode is $(stat -c %a d/tmp) (1777 in the member), and the file has $(stat -c %h d/old) links (2 in the member)"
[ "$(stat -c %Y d/old)" = 1000000000 ] || { echo "a file of 2001-09-09 came out dated $(date -ur d/old +%F)"; exit 1; }
echo "the file's time was kept"
