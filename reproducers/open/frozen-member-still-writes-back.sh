#!/bin/sh
# Known issue: False pass: a frozen member's disk still writes back, which hides a missing fsync.
# Expects: `freeze` stops the whole member (promise V8), so it writes nothing back to its disk. A write that is 0.1 s old and unflushed
# at the freeze is still only in memory when the frozen member loses power, and `lose_unsynced = true` must drop it (D4, B9).
# CONTROL=1 cuts the power 1 s into the freeze, and not 60 s.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cut=61s; [ "$CONTROL" = 1 ] && cut=2s
cat > e.toml <<END
[[member]]
name = "m"
command = ["sh", "-c", "if [ -e /data ]; then cat /data; else touch /data; sync; sleep 1; echo unsynced >> /data; sleep 1000; fi"]
verdict = true
[[fault]]
at = "1.1s"
freeze = "m"
[[fault]]
at = "$cut"
restart = "m"
lose_unsynced = true
END
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 30s --out out || { echo "the episode itself did not pass"; exit 2; }
grep -q unsynced out/e/m.stdout || { echo "the unflushed write was lost, as it should be"; exit 0; }
echo "the unflushed write survived: the member wrote it back while it was frozen"; exit 1
