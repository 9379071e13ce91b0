#!/bin/bash
# Known issue: Repeating `run --batch NAME` is refused if a Compose project mounts its own folder, and `out` has another owner than that folder.
# Needs luck: it shows only for root or a user with two groups, since nobody else can give a folder another owner.
# CONTROL=1 leaves the project's owner alone. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
mkdir project; echo 'services: {t: {image: box, command: "true", volumes: [".:/app"]}}' > project/compose.yaml
[ "$CONTROL" = 1 ] || chown -R 65534 project || chgrp -R "$(id -G | awk '{print $NF}')" project
exec 3< <(exec "$LOCKSTEP_BIN" up --new-farm "$(date -I)" --data farm 2> up.log); farm=$!
trap 'kill $farm; wait $farm; cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
read -r -t 300 _ <&3 || cannot "$(cat up.log)"
# shellcheck source=/dev/null
. farm/env; cd project || exit 2
run() { timeout 300 "$LOCKSTEP_BIN" run compose.yaml --images ../images --batch n > ../log 2>&1; }
run || cannot "$(cat ../log)"
run && { echo right; exit 0; }
grep 'another batch' ../log || cannot "$(cat ../log)"; exit 1
