#!/bin/bash
# Known issue: With free computing, a page that a program has locked, or that its parent has mapped and read, meets a fault of the disk's reads once the file's cache is dropped, so a sound program can get `SIGBUS`.
# Expects: locked pages need no disk, as on Linux. CONTROL=1 has charged computing.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > a.c <<'END'
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    static char data[1 << 20];
    int file = open("data", O_RDWR | O_CREAT, 0600), status;
    for (int at = 0; at < sizeof data; at++) data[at] = 1;
    if (write(file, data, sizeof data) < 0 || fsync(file)) return 2;
    volatile char *mapped = mmap(0, sizeof data, PROT_READ, MAP_SHARED, file, 0);
    if (mlock((void *)mapped, sizeof data)) return 2;
    for (int at = 0; at < sizeof data; at += 4096) mapped[at];
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    sleep(2);
    if (!fork()) return mapped[0] != 1;
    wait(&status);
    return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}
END
gcc -O1 -w a.c -o a || exit 2
[ "$CONTROL" = 1 ] && computing=charged || computing=free
echo "computing = '$computing'
fault = [{ at = '1s', disk = { member = 'm', fail_reads = 1.0 }, optional = true }]
member = [{ name = 'm', command = ['/a'], files = { '/a' = 'a' }, verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml > log 2>&1 && exit 0
cat log; grep -qE 'SIGBUS|exited with 135' log && exit 1
exit 2
