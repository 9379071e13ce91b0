#!/bin/bash
# Expects: a suite that uses no Rust runs although the project has a crate and rustup has no toolchain.
# CONTROL=1 leaves the crate out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(realpath "$(mktemp -d)"); cd "$T" || exit 2
trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
lockstep() { timeout 200 "$LOCKSTEP_BIN" "$@" > "$T/said" 2>&1; }
unable() { echo "it could not run: $*: $(head -n 5 "$T/said" 2> /dev/null | tr "\n" " ")"; exit 2; }
command -v rustup > /dev/null || unable "it needs rustup"
export RUSTUP_HOME=$T/rustup; unset RUSTUP_TOOLCHAIN; mkdir rustup project
cd project && git init -q && echo '[test]' > episode.toml && mkdir -p examples/rust || exit 2
[ "$CONTROL" = 1 ] || printf '[package]\nname = "example"\nversion = "0.1.0"\n' > examples/rust/Cargo.toml
lockstep test --out "$T/out" -- sh -c true && { echo "right: it passed"; exit 0; }
grep -m2 -E 'cargo|rustup' "$T/said" || unable lockstep
exit 1
