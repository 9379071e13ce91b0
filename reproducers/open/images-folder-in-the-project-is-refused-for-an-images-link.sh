#!/bin/bash
# Known issue: With `--images images` inside the project, an unpacked image's own absolute links, such as var/run -> /run (Debian has it), are judged as links on the user's machine, and the test is refused.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves the link out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(realpath "$(mktemp -d)"); cd "$T" || exit 2
trap 'cd /; chmod -R u+w "$T"; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
lockstep() { timeout 200 "$LOCKSTEP_BIN" "$@" > "$T/said" 2>&1; }
unable() { echo "it could not run: $*: $(head -n 5 "$T/said" 2> /dev/null | tr "\n" " ")"; exit 2; }
mkdir -p project/images/box_1/{bin,var} && cd project && git init -q && cp "$(command -v busybox)" images/box_1/bin/ || unable "it needs a static busybox"
[ "$CONTROL" = 1 ] || ln -s /run images/box_1/var/run
printf 'services:\n  a: { image: "box:1", command: [busybox, sleep, "100"] }\n' > compose.yaml
lockstep test --images images --out "$T/out" -- true && { echo "right: it passed"; exit 0; }
grep 'would not get' "$T/said" || unable lockstep
exit 1
