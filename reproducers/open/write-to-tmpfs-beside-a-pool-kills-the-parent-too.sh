#!/bin/bash
# Known issue: If a worker's `write` to a tmpfs takes its cgroup past `memory.max`, the whole write stays, and a small process beside it is killed too.
# Kind: false failure. Promise: B9. Every time, with free and with charged computing. 9b1f49ad does the same.
# Cause: The write is done before it is judged. `kill_down_to_max` (crates/guest/kernel/src/cgroup/memory.rs:245) excuses only what anonymous shared memory has gained.
# CONTROL=1 copies the pool to more shared memory, and not to a file.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#define SIZE (20 << 20)
int main(void) {
    char *pool = mmap(0, 2 * SIZE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!fork()) {
        memset(pool, 1, SIZE);
        if (CONTROL) memcpy(pool + SIZE, pool, SIZE);
        else write(creat("/dev/shm/dump", 0600), pool, SIZE);
        _exit(0);
    }
    wait(0);
    sleep(1);
}
END
cc -w -fno-builtin -DCONTROL="${CONTROL:-0}" a.c -o a || exit 2
cat > t.sh <<'END'
cd /sys/fs/cgroup; echo +memory > cgroup.subtree_control; mkdir g
echo 32M > g/memory.max
echo 0 > g/cgroup.procs; exec /a
END
echo "member = [{ name = 'm', command = ['sh', '-e', '/t.sh'], files = { '/t.sh' = 't.sh', '/a' = 'a' }, verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml --computing free --seed 1 > log 2>&1; code=$?
head -6 log; grep -q 'out of memory' log || exit 2
[ $code = 0 ] && exit 0; grep -q 'process 2) was killed' log && exit 1; exit 2
