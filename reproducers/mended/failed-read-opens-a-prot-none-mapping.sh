#!/bin/bash
# Expects: a failed read into a `PROT_NONE` mapping of an uncached file leaves it closed.
# CONTROL=1 leaves the file cached.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
gcc -w -xc - -o p <<END || exit 2
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static void refused(int signal) { write(1, "refused", 7), _exit(0); }
int main(void) {
    int file = open("/table", O_RDWR | O_CREAT, 0600);
    write(file, "row", 3), fsync(file), signal(SIGSEGV, refused);
    if (!${CONTROL:-0}) posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    volatile char *page = mmap(0, 4096, PROT_NONE, MAP_SHARED, file, 0);
    if (pread(file, page, 1, 0) != -1) return 1;
    printf("read %c", *page);
}
END
printf '[[member]]\nname = "m"\ncommand = ["/p"]\nfiles = { "/p" = "p" }\nverdict = true\n' > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1
case $(cat out/e/m.stdout) in
    refused) echo right;;
    read*) echo 'BUG: it read a PROT_NONE page'; exit 1;;
    *) cat log; exit 2;;
esac
