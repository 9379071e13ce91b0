#!/bin/bash
# Expects: a process that has read 64 MiB through 32 mappings has a peak of at least that. CONTROL=1 uses 8 mappings.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
int main(void) {
    static char part[(CONTROL ? 8 : 2) << 20];
    int file = open("data", O_RDWR | O_CREAT, 0600);
    write(file, part, sizeof part);
    for (int nth = 0; nth < (64 << 20) / sizeof part; nth++) {
        volatile char *data = mmap(0, sizeof part, PROT_READ, MAP_PRIVATE, file, 0);
        for (int at = 0; at < sizeof part; at += 4096) data[at];
    }
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    printf("%ld\n", usage.ru_maxrss);
}
END
gcc -O1 -w -DCONTROL="${CONTROL:-0}" a.c -o a || exit 2
echo "computing = 'free'
member = [{ name = 'm', command = ['/a'], files = { '/a' = 'a' }, verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml > log 2>&1 || { cat log; exit 2; }
peak=$(cat out/e/m.stdout); echo "the peak is $peak kB, and $(./a) on Linux"
[ "$peak" -gt 60000 ]
