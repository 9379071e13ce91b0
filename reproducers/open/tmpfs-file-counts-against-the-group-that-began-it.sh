#!/bin/bash
# Known issue: A whole tmpfs file counts against the cgroup that first wrote it, so another group's writes can get the wrong process killed.
# CONTROL=1 lets the writer begin the file itself.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > t.sh <<'END'
cd /sys/fs/cgroup; echo +memory > cgroup.subtree_control; mkdir g
echo 30M > g/memory.max
[ "$CONTROL" = 1 ] && echo begun > /dev/shm/log
(echo 0 > g/cgroup.procs; echo started >> /dev/shm/log; touch /tmp/ready; for _ in 1 2 3 4 5 6 7 8 9; do sleep 1; done) &
until [ -e /tmp/ready ]; do sleep 1; done
head -c 60M /dev/zero >> /dev/shm/log
wait $! || { echo "the idle service was killed"; exit 1; }
END
echo "member = [{ name = 'm', command = ['bash', '/t.sh'], env = { CONTROL = '${CONTROL:-0}' }, files = { '/t.sh' = 't.sh' }, verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml --computing free --seed 1 --date 2027-01-01T00:00:00Z
code=$?; cat out/e/m.stdout
[ $code = 0 ] && exit 0
grep -q 'was killed' out/e/m.stdout && exit 1
exit 2
