#!/bin/bash
# The fault: With free computing, pages of a mapped file that a process has written and then given back with `MADV_DONTNEED` stay in its resident memory, so it can fail a budget that it meets on Linux.
# CONTROL=1 charges computing.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}; mkdir app
cat > a.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    long mib = 1 << 20, size, pages; int fd = open("data", O_CREAT | O_RDWR, 0600);
    if (ftruncate(fd, 64 * mib)) return 2;
    char *p = mmap(0, 64 * mib, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    for (int i = 0; i < 64; i++, p += mib) { memset(p, 1, mib); if (msync(p, mib, MS_SYNC) || madvise(p, mib, MADV_DONTNEED)) return 2; }
    fscanf(fopen("/proc/self/statm", "r"), "%ld %ld", &size, &pages);
    printf("%ld\n", pages / 256);
}
END
gcc -O1 -w a.c -o app/a && linux=$(app/a) || exit 2
cat > e.toml <<END
computing = "$([ "$CONTROL" = 1 ] && echo charged || echo free)"
[[member]]
name = "m"
command = ["/app/a"]
files = { "/app" = "app" }
verdict = true
END
"$LOCKSTEP_BIN" run e.toml > log 2>&1 || { cat log; exit 2; }
guest=$(cat out/e/m.stdout); echo "resident at the end: $linux MiB on Linux, $guest MiB in the guest"
[ "$guest" -le $((linux + 8)) ]
