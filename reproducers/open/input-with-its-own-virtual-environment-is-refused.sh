#!/bin/bash
# Known issue: A test whose `inputs` name a neighbouring checkout is refused if that checkout has a `.venv` made by a Python outside /usr (pyenv, uv, conda), or any other link that leads outside.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves the .venv out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(realpath "$(mktemp -d)"); cd "$T" || exit 2
trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
lockstep() { timeout 200 "$LOCKSTEP_BIN" "$@" > "$T/said" 2>&1; }
unable() { echo "it could not run: $*: $(head -n 5 "$T/said" 2> /dev/null | tr "\n" " ")"; exit 2; }
mkdir -p lib project python/bin && cp /usr/bin/python3 python/bin/ || unable python3
git init -q lib && echo .venv > lib/.gitignore && echo 1 > lib/data.txt || exit 2
[ "$CONTROL" = 1 ] || python/bin/python3 -m venv --without-pip lib/.venv || unable venv
cd project && git init -q && printf '[test]\ninputs = ["../lib"]\n' > episode.toml || exit 2
lockstep test --out "$T/out" -- cat ../lib/data.txt && { echo "right: it passed"; exit 0; }
grep -A1 'would not get' "$T/said" || unable lockstep
exit 1
