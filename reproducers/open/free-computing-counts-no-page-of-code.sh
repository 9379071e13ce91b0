#!/bin/bash
# Known issue: With free computing, the pages of a process's code and of its program's constants are in none of its figures of memory, so it can pass a budget that it fails on Linux.
# Expects: a process that has run through 64 MiB of code has a peak of at least that, as on Linux. CONTROL=1 reads them as data.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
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
    static char page[4096] = {0xc3};
    int file = open("data", O_RDWR | O_CREAT, 0600);
    for (int nth = 0; nth < 16384; nth++) write(file, page, sizeof page);
    volatile char *data = mmap(0, 64 << 20, PROT_READ | (CONTROL ? 0 : PROT_EXEC), MAP_PRIVATE, file, 0);
    for (int at = 0; at < 64 << 20; at += 4096) CONTROL ? data[at] : ((char (*)(void))(data + at))();
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    printf("%ld\n", usage.ru_maxrss);
}
END
gcc -O1 -w -DCONTROL="${CONTROL:-0}" a.c -o a || { echo 'harness: cannot compile'; exit 2; }
printf 'computing = "free"\n[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; echo 'harness: the episode did not pass'; exit 2; }
[ "$(./a)" -gt 60000 ] || { echo 'harness: Linux itself gives a lower peak'; exit 2; }
peak=$(cat out/e/m.stdout); echo "the peak is $peak kB"
[ "$peak" -gt 60000 ] || exit 1
