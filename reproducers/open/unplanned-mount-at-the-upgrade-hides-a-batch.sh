#!/bin/bash
# Known issue: At its first start after 4f9a60a0, a controller begins a second farm if its `--data` awaits a mount that is in neither `fstab` nor a unit. The mount then hides that farm's batches.
# Expects: a batch that was confirmed is still served once the disk is there. CONTROL=1 has the disk there from the start.
work=$(mktemp -d); trap 'kill $farm; wait; rm -rf "$work"' EXIT
cd "$work" || exit 2
export XDG_STATE_HOME=$work/notes
tar -xzmf "$LOCKSTEP_TREE/crates/cli/tests/stored/farm-4f9a60a0.tar.gz" || exit 2
# Renaming stands in for the mount.
mount_disk() { [ ! -e embedded ] || { mv data beneath && mv embedded data; }; }
mkdir data
[ -z "${CONTROL:-}" ] || mount_disk
"$LOCKSTEP_BIN" up --hosts 0 --data data > /dev/null 2>&1 & farm=$!
until [ -e data/env ]; do kill -0 $farm || exit 2; sleep 0.1; done
# shellcheck source=/dev/null
. data/env
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > e.toml
"$LOCKSTEP_BIN" run e.toml --detach --batch early || exit 2
mount_disk
curl -sS --noproxy '*' --fail-with-body -X POST -H "Authorization: Bearer $LOCKSTEP_TOKEN" "$LOCKSTEP_SERVER/v1/batches/early/cancel"
case $? in 0) exit 0;; 22) exit 1;; *) exit 2;; esac
