#!/bin/bash
# Known issue: Reading or writing a cached file can take up to four times as long as on a recent ext4 file system.
# Needs luck: it compares with this machine's own file system, and shows only if that is quick.
# Expects: a verdict is one that a Linux machine could give (B9); the aim for charged time is Linux's own, within a quarter. A loop
# rewrites and reads the first 256 KiB of a cached file. Its best time by a guest's clock must be under 1.5 times its best on this
# machine's Linux.
# CONTROL=1 has the loop compute instead.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -p app; cat > a.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
static volatile unsigned long sink;
static void __attribute__((noinline)) work(long n) { unsigned long x = 1; while (n--) x = x * 6364136223846793005UL + (x >> 29); sink = x; }

static char block[256 << 10];
int main(void) {
    int fd = open("file", O_RDWR | O_CREAT, 0644), control = atoi(getenv("CONTROL")); double best = 9;
    for (int pass = 0; pass < 100; pass++) {
        double t = now();
        for (int i = 0; i < 200; i++) if (control) work(10000); else pwrite(fd, block, sizeof block, 0), pread(fd, block, sizeof block, 0);
        if ((t = now() - t) < best) best = t;
    }
    printf("%.0f\n", best * 1e9 / 200);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread  a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
command = ["/app/a"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
linux=$(app/a) && "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; exit 2; }
guest=$(< out/e/m.stdout); echo "a round reads $guest ns in a guest, and $linux ns on Linux"; ((guest * 2 < linux * 3))
