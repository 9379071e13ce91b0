#!/bin/bash
# Expects: a program that is reached through /lockstep/names gets a variable such as `app.mode`.
# CONTROL=1 puts that Python's own folder on PATH.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(realpath "$(mktemp -d)"); cd "$T" || exit 2
trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
lockstep() { timeout 200 "$LOCKSTEP_BIN" "$@" > "$T/said" 2>&1; }
unable() { echo "it could not run: $*: $(head -n 5 "$T/said" 2> /dev/null | tr "\n" " ")"; exit 2; }
mkdir -p links python/bin project && cp /usr/bin/python3 python/bin/ && ln -s "$T/python/bin/python3" links/ || unable python3
first=links; [ "$CONTROL" = 1 ] && first=python/bin
export PATH=$T/$first:/usr/bin:/bin
cd project && git init -q && printf '[test]\nenv = { "app.mode" = "test" }\n' > episode.toml && echo 'import os; os.environ["app.mode"]' > check.py
env app.mode=test python3 check.py || unable "it fails outside"
lockstep test --out "$T/out" -- python3 check.py && { echo "right: it passed"; exit 0; }
grep -m1 KeyError "$T/said" || unable lockstep
exit 1
