#!/bin/sh
# Known issue: A result's path of over 4,096 bytes turns a pass into `cluster-failed`.
# Expects: what cannot be collected of `results` is a notice, and changes no verdict (L3, B8). Here a member leaves a file
# whose path is over 4,096 bytes, which Linux allows, as a program does that copies a folder into itself. The agent takes
# the guest's kernel for broken, and after four attempts the verdict is `cluster-failed`. CONTROL=1 makes the tree shallow.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
cat > e.toml <<TOML
[[member]]
name = "m"
verdict = true
results = ["/data"]
command = ["python3", "-c", '''
import os
os.mkdir("/data"); os.chdir("/data")
for _ in range($([ "$CONTROL" = 1 ] && echo 5 || echo 500)):
    os.mkdir("snapshot"); os.chdir("snapshot")
open("wal", "w").write("x")
''']
TOML
timeout 60 "$L" run e.toml
case $? in
    0) echo "the episode passed"; exit 0;;
    3) echo "a passing episode became cluster-failed because of a long path in its results"; exit 1;;
esac
exit 2
