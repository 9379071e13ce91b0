#!/bin/bash
# Known issue: A run that executes `rdrand` cannot be replayed, and its report does not say so if Lockstep cannot find that instruction.
# Expects: a run replays exactly, or its report says why not (B10). A program generates code, rewrites and runs it 2,100 times, replaces it with
# code that takes a number from `rdrand` without asking `cpuid`, and erases that. Any of these would do: the replay is exact, the
# report says that it cannot be replayed, or the program gets SIGILL as on a CPU without that instruction.
# CONTROL=1 takes the number from getrandom.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
grep -qw rdrand /proc/cpuinfo || { echo 'harness: this CPU has no rdrand'; exit 2; }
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
#include <immintrin.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
static void absent(int signal) { _exit(0); }
int main(void) {
    unsigned long long seed; signal(SIGILL, absent);
    unsigned long long (*generated)(void) = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    static volatile char code[] = "\x48\x0f\xc7\xf0\xc3";
    for (int nth = 0; nth < 2100; nth++) *(volatile char *)generated = 0xc3, generated(), getppid();
    memcpy(generated, code, 5);
    if (atoi(getenv("CONTROL"))) getrandom(&seed, 8, 0); else seed = generated();
    memset(generated, 0xc3, 5);
    printf("%llx\n", seed);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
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
