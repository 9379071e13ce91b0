#!/bin/bash
# Expects: a loop over an uncached file replays, if its mapping began as `PROT_NONE`.
# CONTROL=1 leaves the file cached.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
gcc -w -O1 -xc - -o p <<END || exit 2
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile int rang;
static char bytes[96 * 4096];
static void ring(int signal) { rang = 1; }
int main(void) {
    int file = open("/table", O_RDWR | O_CREAT, 0600);
    write(file, memset(bytes, 7, sizeof bytes), sizeof bytes), fsync(file), signal(SIGALRM, ring);
    for (int round = 0; round < 20; round++) {
        if (!${CONTROL:-0}) posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
        volatile char *table = mmap(0, sizeof bytes, PROT_NONE, MAP_PRIVATE, file, 0);
        mprotect(table, sizeof bytes, PROT_READ | PROT_WRITE);
        unsigned long count = 0, sum = 0;
        for (rang = 0, ualarm(1000, 0); !rang;) sum += table[count++ / 300 % 30 * 4096];
        printf("%lu\n", sum), fflush(stdout), munmap(table, sizeof bytes);
    }
}
END
printf '[[member]]\nname = "m"\ncommand = ["/p"]\nfiles = { "/p" = "p" }\nverdict = true\n' > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out || exit 2
timeout 60 "$LOCKSTEP_BIN" replay out/e --out again > log 2>&1 && { echo right; exit 0; }
cat log; grep -q 'replay differs' log && { echo 'BUG: the replay differs'; exit 1; }
exit 2
