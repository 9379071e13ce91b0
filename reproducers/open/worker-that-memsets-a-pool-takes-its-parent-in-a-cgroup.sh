#!/bin/bash
# Known issue: With charged computing, a worker whose `memset` takes shared memory past a cgroup's `memory.max` can get a process that merely maps it killed too.
# Needs luck: a tick of the host must find the worker past the limit, before its `memset` is done.
# CONTROL=1 has free computing. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > g.c <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#define M (1L << 20)
int main(int c, char **a) {
    long first = atol(a[1]) * M, second = atol(a[2]) * M;
    char *pool = mmap(0, 200 * M, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (first && !fork()) { memset(pool, 1, first); sleep(9); _exit(0); }
    sleep(1);
    if (!fork()) { memset(pool + first, 1, second); sleep(5); _exit(0); }
    while (wait(0) > 0);
    sleep(1); puts("the parent lives");
}
END
cc -O1 -o g g.c || exit 2
sizes=${SIZES:-0 140}; free=; [ "$CONTROL" = 1 ] && free="computing = 'free'"
pre='cd /sys/fs/cgroup; [ -e cgroup.procs ] || { mount -t cgroup2 x . ; cd /sys/fs/cgroup; }; mkdir g; echo $$ > g/cgroup.procs; echo +memory > cgroup.subtree_control; echo 128M > g/memory.max || exit 9;'
printf '%s\n' "$free" "member = [{ name = 'm', command = ['sh', '-c', '$pre exec /g $sizes'], files = { '/g' = 'g' }, verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?; head -6 log; grep -q 'out of memory' log || exit 2
[ $code = 0 ] && exit 0; grep -q 'process 2) was killed' log && exit 1; exit 2
