#!/bin/bash
# Known issue: `results` under a mount, `/run` or `/dev/shm` are left out with no notice.
# Expects: `results` collects the files at those guest paths "at the end" (docs/episodes.md; promises V5, L3, B8), or a notice says why not.
# The member is never powered off. It writes its results to a folder with a bind mount, to one with a tmpfs, and to /dev/shm.
# CONTROL=1: nothing is mounted, and the third file is in /tmp.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
third=$([ -n "${CONTROL:-}" ] && echo /tmp/c || echo /dev/shm/c)
cat > member.sh <<END
set -e; mkdir -p /data /out/bound /out/memory
[ -n "${CONTROL:-}" ] || { mount --bind /data /out/bound; mount -t tmpfs none /out/memory; }
echo a > /out/bound/a; echo b > /out/memory/b; echo c > $third; echo d > /out/d; sync
END
cat > e.toml <<END
[[member]]
name = "m"
command = ["sh", "/member.sh"]
files = { "/member.sh" = "member.sh" }
results = ["/out", "$third"]
verdict = true
END
lockstep run e.toml > said || broken "the episode did not pass"; [ -f out/e/results/m/out/d ] || broken "no results at all"
grep ' at ' said
lost=$(for path in /out/bound/a /out/memory/b; do [ -f out/e/results/m$path ] || grep -q ": m: /out" said || echo -n " $path"; done)
[ -z "$lost" ] || { echo "the episode passed, and these results are missing with no notice:$lost"; exit 1; }
echo "the results were collected, or a notice names them"
