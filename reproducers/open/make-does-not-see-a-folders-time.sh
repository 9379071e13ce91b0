#!/bin/bash
# Known issue: The folders in a member's `files` all have one fixed modification time, so `make` can keep a stale file if a rule depends on a folder.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
mkdir -p project/crds && cd project || exit 2
sources=crds
[ "$CONTROL" = 1 ] && sources='crds/good crds/broken'
printf 'all.yaml: %s\n\tcat crds/* > all.yaml\n' "$sources" > Makefile
echo good | tee crds/good > all.yaml
touch --date '1 hour ago' crds/good all.yaml
echo broken > crds/broken
make --question && cannot "make finds nothing to do here either"
cat > ../e.toml <<'END'
[[member]]
name = "test"
verdict = true
files = { "/project" = "project" }
command = ["sh", "-c", "cd /project && make && if grep broken all.yaml; then exit 7; fi"]
END
if timeout 600 "$LOCKSTEP_BIN" run ../e.toml --out "$work/out" > "$work/said" 2>&1; then
    echo "BUG: the test passed with a stale all.yaml"
    exit 1
fi
grep -q 'exited with 7' "$work/said" || cannot "$(cat "$work/said")"
echo right
