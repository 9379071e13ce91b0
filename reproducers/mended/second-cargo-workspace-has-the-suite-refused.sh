#!/bin/bash
# Expects: a project runs although a workspace below its top takes a crate from another source.
# CONTROL=1 leaves out fuzz/.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(realpath "$(mktemp -d)"); cd "$T" || exit 2
trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
lockstep() { timeout 200 "$LOCKSTEP_BIN" "$@" > "$T/said" 2>&1; }
unable() { echo "it could not run: $*: $(head -n 5 "$T/said" 2> /dev/null | tr "\n" " ")"; exit 2; }
export CARGO_HOME=$T/cargo
crate() { mkdir -p $1/src; printf '[package]\nname = "%s"\nversion = "0.1.0"\n[workspace]\n[dependencies]\n%s\n' $2 "$3" > $1/Cargo.toml; echo > $1/src/lib.rs; (cd $1 && cargo generate-lockfile -q) || unable cargo; }
commit() { git -C dep add . && git -C dep -c user.name=a -c user.email=a@b commit -q --allow-empty -m a || exit 2; }
crate dep dep; git init -q dep; commit; first=$(git -C dep rev-parse HEAD); commit
crate project top "dep = { git = 'file://$T/dep' }"
[ "$CONTROL" = 1 ] || crate project/fuzz fuzz "dep = { git = 'file://$T/dep', rev = '$first' }"
cd project && git init -q && echo '[test]' > episode.toml || exit 2
lockstep test --out "$T/out" -- sh -c 'cargo metadata --format-version 1 > /dev/null' && { echo "right: it passed"; exit 0; }
grep 'duplicate version' "$T/said" || unable lockstep
exit 1
