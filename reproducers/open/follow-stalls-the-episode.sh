#!/bin/bash
# Known issue: `follow` of 10,000 files, or over looping links, stalls the episode.
# Expects: `follow` changes no verdict ("Following takes no cluster time ... and programs cannot tell that it happens", V15, B9).
# Two episodes that take under a second without it must pass within a `real_limit` of 20 s with it. In one, a followed folder has
# links back to itself while a log is rotated 1,000 times. In the other, 10,000 small logs are made in a followed folder.
# CONTROL=1 leaves out `follow`.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
cat > a.py <<'E'
import os, sys
os.makedirs("/var/log/app"); os.chdir("/var/log/app")
if sys.argv[1] == "loops":
    for name in "abcdefgh": os.symlink(".", name)
    for i in range(1000): open("now.log", "w").write("line\n"); os.rename("now.log", "old.log")
else:
    for i in range(10000): open(f"job{i}.log", "w").write("line\n")
E
for case in loops many; do
    follow='follow = ["/var/log/app/*.log"]'; [ $case = loops ] && follow='follow = ["/var/log/**/*/*/*/*/*/*.log"]'; [ "$CONTROL" = 1 ] && follow=
    printf 'real_limit = "20s"\n[[member]]\nname = "m"\ncommand = ["python3", "/a.py", "%s"]\nfiles = { "/a.py" = "a.py" }\nverdict = true\n%s\n' $case "$follow" > $case.toml
    timeout 55 "$LOCKSTEP_BIN" run $case.toml --out out > log 2>&1; status=$?; head -n 2 log
    [ $status = 0 ] || { [ $status = 124 ] || grep -q 'real time' log || { echo "harness: it failed in another way"; exit 2; }; stalled="$stalled $case"; }
done
[ -z "$stalled" ] && { echo "both passed"; exit 0; }
echo "with follow, under a second of work used up 20 s of real time:$stalled"; exit 1
