#!/bin/bash
# Known issue: A task that computes for a few milliseconds can finish before a shorter time-out fires.
# Needs luck: only some tasks are early, by the seed and the host's speed.
# Expects: work does not finish before a time-out that it would lose to on Linux (B9, T12). A worker runs 30 tasks. Each computes
# for about 3 ms, and has a time-out of 0.5 ms. The worker makes 40 calls before each. On Linux nearly every task times out.
# CONTROL=1 has tasks of 100 ms.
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
#include <semaphore.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
static volatile unsigned long sink;
static void __attribute__((noinline)) work(long n) { unsigned long x = 1; while (n--) x = x * 6364136223846793005UL + (x >> 29); sink = x; }

static sem_t go, ended; static volatile int done; static long rounds;
static void *worker(void *unused) {
    for (;;) { sem_wait(&go); for (int i = 0; i < 40; i++) getppid(); usleep(100); work(rounds); done = 1; sem_post(&ended); }
}
int main(void) {
    double best = 9; pthread_t thread; int early = 0;
    for (int i = 0; i < 20; i++) { double t = now(); work(5000000); t = now() - t; if (t < best) best = t; }
    rounds = 5000000 * (atoi(getenv("CONTROL")) ? 0.1 : 0.003) / best;
    pthread_create(&thread, 0, worker, 0);
    for (int task = 0; task < 30; task++) {
        done = 0; double t = now(); sem_post(&go); usleep(500);
        early += done && now() - t < 0.001; sem_wait(&ended);
    }
    printf("%s: %d of 30 tasks were done at their time-out of 0.5 ms\n", early > 3 ? "WRONG" : "RIGHT", early);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread  a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
for _ in 1 2 3 4 5; do linux=$(timeout 30 app/a | tail -n 1); echo "Linux: $linux"; case $linux in RIGHT*) break;; esac; done
case $linux in RIGHT*) ;; *) echo "harness: the program is not right on this Linux"; exit 2;; esac
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
command = ["/app/a"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
