#!/bin/bash
# Known issue: A race between threads is far rarer than on Linux if there is no system call inside the race's window.
# Needs luck: it compares with this machine's Linux, where the race is rare too unless two cores are idle.
# Expects: what often happens on Linux happens here too (B9). On two CPUs, two threads wake for the same job, check that it is
# unclaimed, compute for some 30 us and claim it, 3,000 times. On Linux some jobs are done twice in every run. Here a tenth as many
# would do.
# CONTROL=1 puts a call between the check and the claim. It needs two cores for the run on Linux.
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
static volatile unsigned long sink;
static void __attribute__((noinline)) work(long n) { unsigned long x = 1; while (n--) x = x * 6364136223846793005UL + (x >> 29); sink = x; }

enum { JOBS = 3000 };
static volatile char claimed[JOBS]; static int done[JOBS], control; static pthread_barrier_t start;
static void *worker(void *unused) {
    for (int job = 0; job < JOBS; job++) {
        pthread_barrier_wait(&start);
        if (claimed[job]) continue;
        work(25000);
        if (control) usleep(50);
        claimed[job] = 1; __sync_fetch_and_add(&done[job], 1);
    }
}
int main(void) {
    pthread_t other; int twice = 0; control = atoi(getenv("CONTROL"));
    pthread_barrier_init(&start, 0, 2); pthread_create(&other, 0, worker, 0); worker(0); pthread_join(other, 0);
    for (int job = 0; job < JOBS; job++) twice += done[job] > 1;
    printf("%d\n", twice);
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
cpus = 2
END

linux=$(for i in 1 2 3 4 5; do app/a; done | xargs); echo "jobs done twice on Linux: $linux"
[ "$(tr ' ' '\n' <<< "$linux" | grep -vc '^0$')" -ge 3 ] || { echo "no luck: the race is rare on this Linux too"; exit 0; }
timeout 100 "$LOCKSTEP_BIN" run e.toml --repeat 20 --out out > log 2>&1 || { cat log; echo "harness: the episode did not pass"; exit 2; }
here=$(( ($(cat out/*/m.stdout | paste -sd+)) / 20 )); there=$(( (${linux// /+}) / 5 ))
echo "a run did $here jobs twice, and $there on Linux"; ((here * 10 >= there))
