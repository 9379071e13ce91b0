#!/bin/bash
# Known issue: If one call or one `memset` takes shared memory past a member's cap by over 96 MiB and half that cap, a process that merely maps it is killed after its writer.
# CONTROL=1 goes less far past the cap.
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
int main(void) {
    long bytes = (CONTROL ? 96L : 200L) << 20;
    char *pool = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (!fork()) for (read(open("/dev/zero", O_RDONLY), pool, bytes);;) getppid();
    wait(0);
    for (int round = 0; round < 100; round++, sleep(1)) for (volatile long step = 0; step < 2000000; step++);
}
END
cc -w -DCONTROL="${CONTROL:-0}" a.c -o a || exit 2
echo "member = [{ name = 'm', command = ['/a'], files = { '/a' = 'a' }, memory = '32MiB', verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml > log
code=$?; cat log
[ $code -le 1 ] || exit 2
! grep -q 'm exited with 137' log
