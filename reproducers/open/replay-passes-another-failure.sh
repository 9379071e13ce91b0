#!/bin/sh
# Known issue: A replay that breaks another assertion counts as exact.
# Expects: a replay that gives another verdict than its run exits 3 (R1, R2, R8: a replay is tried if only a folder's list
# has changed, and says so if it differs). The run breaks one assertion. After a file is added to a folder that it lists,
# the replay breaks another, and is still reported as the same run.
# CONTROL=1: no file is added.
# It changes host files only in a mount namespace of its own.
[ -n "$INSIDE" ] || { flags=-m; [ "$(id -u)" = 0 ] || flags=-rm; INSIDE=1 exec unshare $flags "$0"; }
mount -t tmpfs -o mode=755 tmpfs /usr/src || exit 2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > check.py <<'E'
import json, os, time
def always(holds, message):
    line = {"assert_type": "always", "message": message, "hit": True, "must_hit": True, "condition": holds}
    with open("/run/lockstep/assertions", "w") as file: file.write(json.dumps({"antithesis_assert": line}) + "\n")
plugins = os.listdir("/usr/src/plugins")
always(False, "no write is lost" if len(plugins) == 1 else "one leader")
time.sleep(1)
E
cat > e.toml <<'E'
computing = "free"
[[member]]
name = "m"
command = ["python3", "-S", "/check.py"]
files = { "/check.py" = "check.py" }
verdict = true
E
mkdir /usr/src/plugins; touch /usr/src/plugins/a; sleep .1
"$LOCKSTEP_BIN" run e.toml > run.log 2>&1
ran=$(grep '"reason".*no write is lost' out/e/report.json) || { cat run.log; echo "the run did not fail as planned"; exit 2; }
[ "$CONTROL" = 1 ] || touch /usr/src/plugins/b
"$LOCKSTEP_BIN" replay out/e > replay.log 2>&1; code=$?
[ $code = 2 ] || [ $code = 3 ] && { echo "the replay exited $code"; exit 0; }
replayed=$(grep '"reason"' replays/e/report.json) || exit 2
echo "run:   $ran"; echo "replay:$replayed"; grep -h '"digest"\|"differed"' out/e/report.json replays/e/report.json
[ "$ran" = "$replayed" ] && { echo "the replay had the same verdict"; exit 0; }
echo "the replay failed for another reason than its run, and exited $code as if it were exact"; exit 1
