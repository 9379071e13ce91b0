#!/bin/bash
# Known issue: A rename can survive a power loss without an `fsync` if the member then removes a large file and allocates more than a fifth of its `memory`.
# CONTROL=1 keeps the large file.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; work=$(realpath "$(mktemp -d)") && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > a.sh <<'END'
cd /srv
[ -e current ] && { echo "after the power loss: $(cat current)"; [ "$(cat current)" = new ]; exit; }
yes | head -c 32M > segment; echo old > current; echo new > draft; : > next; sync
mv draft current    # no fsync of the folder
[ "$1" = 1 ] || rm segment
python3 -c 'import os; os.posix_fallocate(os.open("next", os.O_RDWR), 0, 32 << 20)'; : > last
echo 'restart = "m", lose_unsynced = true' > /run/lockstep/fault; sleep 100
END
cat > e.toml <<END
guest_faults = true
computing = "free"
member = [{ name = "m", memory = "64MiB", files = { "/a.sh" = "a.sh" }, command = ["sh", "/a.sh", "${CONTROL:-0}"], verdict = true }]
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
case $code,$("$LOCKSTEP_BIN" logs out/e m) in
0,*'loss: new'*) echo "wrong: the rename outlasted lose_unsynced, and the run passed"; exit 1 ;;
1,*'loss: old'*) echo "right: the rename was lost, and the run failed" ;;
*) cat log; echo "it could not run"; exit 2 ;;
esac
