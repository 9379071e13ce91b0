#!/bin/bash
# Known issue: A process whose long computation is preempted counts as having used all the anonymous shared memory that it maps. So it can be killed for memory that another filled, and its `RssShmem` is too high.
# CONTROL=1 has no such computation.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
volatile long done, sum;
void ring(int signal) { done = 1; }
int main(void) {
    long bytes = 96L << 20;
    char *pool = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (!fork()) for (read(open("/dev/zero", O_RDONLY), pool, bytes);;) getppid();
    wait(0);
    signal(SIGALRM, ring);
    if (!CONTROL) for (ualarm(200000, 0); !done;) sum = sum * 3 + 1;
    for (int round = 0; round < 100; round++, sleep(1)) for (volatile long step = 0; step < 2000000; step++);
}
END
cc -w -DCONTROL="${CONTROL:-0}" a.c -o a || exit 2
echo "member = [{ name = 'm', command = ['/a'], files = { '/a' = 'a' }, memory = '64MiB', verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 3 > log
code=$?; cat log
[ $code -le 1 ] || exit 2
! grep -q 'm exited with 137' log
