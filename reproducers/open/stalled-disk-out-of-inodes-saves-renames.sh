#!/bin/bash
# Known issue: If a member runs out of inodes while its disk is stalled, its earlier renames survive a power loss.
# CONTROL=1 makes too few files for that.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; work=$(realpath "$(mktemp -d)") && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > a.sh <<'END'
cd /srv
[ -e current ] && { echo "after the power loss: $(cat current)"; [ "$(cat current)" = new ]; exit; }
echo old > current; echo new > draft; sync
sleep 20    # the disk stalls at 10 s
mv draft current
for n in $(seq "$1"); do : > lock; rm lock; done
sleep 100
END
cat > e.toml <<END
computing = "free"
fault = [{ at = "10s", disk = { member = "m", stall = true }, lasting = "55s" }, { at = "60s", kill = "m", lose_unsynced = true }, { at = "70s", restart = "m" }]
[[member]]
name = "m"
disk = "1MiB"    # 256 inodes
files = { "/a.sh" = "a.sh" }
command = ["sh", "-c", "(sleep 15; sync) & sh /a.sh $([ "$CONTROL" = 1 ] && echo 10 || echo 300)"]
verdict = true
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
case $code,$("$LOCKSTEP_BIN" logs out/e m) in
0,*'loss: new'*) echo "wrong: the rename outlasted lose_unsynced, and the run passed"; exit 1 ;;
1,*'loss: old'*) echo "right: the rename was lost, and the run failed" ;;
*) cat log; echo "it could not run"; exit 2 ;;
esac
