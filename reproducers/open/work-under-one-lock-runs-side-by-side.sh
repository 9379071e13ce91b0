#!/bin/sh
# Known issue: On a member with several `cpus`, threads that take turns holding one lock can finish as quickly as if they had worked in parallel.
# Expects (B9): four threads that each do the same work while holding one lock, made of a flag and a condition, take four times as long as one thread.
# Each job is about 100 us, and is followed by a clock reading. CONTROL=1 moves that reading inside the lock.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > jobs.c <<'T'
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
pthread_mutex_t guard = PTHREAD_MUTEX_INITIALIZER; pthread_cond_t freed = PTHREAD_COND_INITIALIZER; unsigned long state = 1; int inside, held;
static void *worker(void *_) {
    for (int job = 0; job < 600; job++) {
        pthread_mutex_lock(&guard); while (held) pthread_cond_wait(&freed, &guard); held = 1; pthread_mutex_unlock(&guard);
        unsigned long x = state;
        for (long i = 0; i < 100000; i++) { x = x * 6364136223846793005ul + i; asm volatile("" : "+r"(x)); }
        state = x;
        if (inside) now();
        pthread_mutex_lock(&guard); held = 0; pthread_mutex_unlock(&guard); pthread_cond_signal(&freed);
        if (!inside) now();
    }
    return 0;
}
int main(int count, char **words) {
    pthread_t threads[4]; inside = atoi(words[1]);
    double began = now(); worker(0); double one = now() - began;
    began = now();
    for (int i = 0; i < 4; i++) pthread_create(threads + i, 0, worker, 0);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
    double four = now() - began;
    printf("%s: one thread took %.0f ms, and four under one lock %.0f ms\n", four < 2 * one ? "TOO QUICK" : "right", one, four);
}
T
cc -O2 jobs.c -o jobs -pthread || exit 2
cat > e.toml <<T
[[member]]
name = "m"
cpus = 4
files = { "/jobs" = "jobs" }
command = ["/jobs", "${CONTROL:-0}"]
verdict = true
T
timeout 55 "$LOCKSTEP_BIN" run e.toml --repeat 5 --out out > run.txt 2>&1 || { cat run.txt; exit 2; }
cat out/*/m.stdout
[ "$(cat out/*/m.stdout | grep -c 'TOO QUICK')" -ge 3 ] && exit 1
exit 0
