#!/bin/bash
# Known issue: With free computing, a process's size leaves out pages that it has read where a file grew after it was mapped, and those that only a system call has read.
# CONTROL=1 charges computing.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'chmod -R u+w "$work"; rm -rf "$work"' EXIT
cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work/tmp
unset LOCKSTEP_SERVER
mkdir tmp src && cd src || exit 2
cat > g.c <<'E'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#define M (1L << 20)
char b[M];
long rss() { long x, y; sleep(60); FILE *f = fopen("/proc/self/statm", "r"); fscanf(f, "%ld %ld", &x, &y); fclose(f); return y >> 8; }
int main(int c, char **a) {
    int fd = open("/d", O_RDWR | O_CREAT, 0644), way = *a[1]; memset(b, 1, M);
    for (int i = 0; i < (way == 'g' ? 1 : 64); i++) write(fd, b, M);
    volatile char *p = way == 'g' || way == 'w' ? mmap(0, 1024 * M, 1, MAP_SHARED, fd, 0) : mmap(0, 64 * M, 3, MAP_PRIVATE, fd, 0);
    if (way == 'g') for (int i = 1; i < 64; i++) write(fd, b, M);
    if (way == 'w') write(open("/e", O_RDWR | O_CREAT, 0644), p, 64 * M);
    else if (way != 's') for (long j = 0; j < 64 * M; j += 4096) p[j];
    if (way == 's' || way == 'd') { rss(); for (long j = 0; j < 64 * M; j += 4096) p[j] = 2; }
    if (way == 'd') rss(), madvise(p, 64 * M, MADV_DONTNEED);
    long mib = rss(); printf("%s: %ld MiB\n", a[1], mib);
    return (mib > 32) == (way == 'd');
}
E
cc -w -o g g.c || exit 2
top="computing = 'free'"; [ "${CONTROL:-}" = 1 ] && top=
bad=0
for way in grow write; do
    printf '%s\n' "$top" "member = [{ name = 'm', command = ['/g', '$way'], files = { '/g' = 'g' }, verdict = true }]" > e.toml
    "$L" run e.toml > log 2>&1 || bad=1; grep MiB out/e/m.stdout || exit 2
done
exit $bad
