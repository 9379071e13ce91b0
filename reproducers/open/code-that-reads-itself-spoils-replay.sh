#!/bin/bash
# Known issue: A loop that reads its own code sees a replay's patch, and the replay differs, if its burst also writes over 32 MiB.
# Expects: a run replays exactly, or its report says why not (B10, R6). A program takes a checksum of its text, and stores it all over 128 MiB,
# while another thread wakes each 10 ms. A replay patches the loop, and the checksum takes in the patch.
# CONTROL=1 stores it over 1 MiB.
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

extern const unsigned char __executable_start[], etext[];
static void *ticker(void *unused) { for (;;) usleep(10000); }
int main(void) {
    const volatile unsigned char *text = __executable_start; long size = etext - __executable_start; unsigned long sum = 0; pthread_t thread;
    long bytes = atoi(getenv("CONTROL")) ? 1 << 20 : 128 << 20; volatile char *heap = memset(malloc(bytes), 1, bytes);
    pthread_create(&thread, 0, ticker, 0);
    for (int pass = 0; pass < 3000; pass++) for (long at = 0; at < size; at++) heap[(at << 16) & (bytes - 1)] = sum = sum * 31 + text[at];
    printf("%lx\n", sum);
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

timeout 40 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; echo "harness: the episode did not pass"; exit 2; }
grep -q '"not_replayable": *"' out/e/report.json && { echo "the report says that it cannot be replayed"; exit 0; }
timeout 70 "$LOCKSTEP_BIN" replay out/e > log 2>&1; status=$?
[ $status = 0 ] && { echo "it replays"; exit 0; }
head -n 4 log; echo "a run that was reported as replayable ended its replay with $status"; exit 1
