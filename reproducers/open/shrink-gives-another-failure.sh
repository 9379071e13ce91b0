#!/bin/sh
# Known issue: `shrink` exits 0 with another failure than it was given.
# Expects: `shrink` gives a run that fails the same way, or exits 3 (S9). The run fails with "lost a write", and cannot be
# replayed since a host file that it had read was rewritten meanwhile. Run again, the episode fails in another way, with
# another member and exit code. `shrink` shrinks that one, and exits 0 with no word of the difference.
# CONTROL=1: the file is not rewritten, so the run can be replayed.
# It changes host files only in a mount namespace of its own.
[ -n "$INSIDE" ] || { flags=-m; [ "$(id -u)" = 0 ] || flags=-rm; INSIDE=1 exec unshare $flags "$0"; }
mount -t tmpfs -o mode=755 tmpfs /usr/src || exit 2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > e.toml <<'E'
warp = "off"
[[member]]
name = "server"
command = ["sh", "-c", "grep -qx 'format 1' /usr/src/settings || { echo bad settings; exit 9; }; sleep 99"]
[[member]]
name = "driver"
command = ["sh", "-c", "sleep 3; echo lost a write; exit 1"]
verdict = true
[[fault]]
at = "1s"
freeze = "server"
E
echo 'format 1' > /usr/src/settings; sleep .1
"$LOCKSTEP_BIN" run e.toml > run.log 2>&1 & run=$!
sleep 1.8; [ "$CONTROL" = 1 ] || echo 'format 2' > /usr/src/settings
wait $run
ran=$(grep '"reason".*driver exited with 1' out/e/report.json) || { cat run.log; echo "the run did not fail as planned"; exit 2; }
"$LOCKSTEP_BIN" shrink out/e --for 60s > shrink.log 2>&1; code=$?
cat shrink.log
[ $code = 2 ] || [ $code = 3 ] && { echo "shrink exited $code"; exit 0; }
shrunk=$(grep '"reason"' shrunk/e/report.json) || exit 2
[ "$ran" = "$shrunk" ] && { echo "the shrunk run fails the same way"; exit 0; }
echo "shrink exited $code with another failure:$shrunk in place of$ran"; exit 1
