#!/bin/sh
# Known issue: If a busy thread takes a lock only around a system call or a clock reading, other threads can wait tens of milliseconds for that lock.
# Needs luck: the longest wait is often near its bound, by the seed and the host's speed.
# Expects (B9): a worker computes for about 100 us with no lock, and then locks, reads the clock and unlocks. It has the lock for 0.05% of the time.
# Another thread must get that lock 20 times, each within 20 ms: with trylock on one CPU (the default), and as a spin lock on two.
# On Linux that takes microseconds. CONTROL=1 has the worker read the clock just before it locks.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > lock.c <<'T'
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER; pthread_spinlock_t spin;
int spins, outside; double stamp; volatile double asked;
static void *worker(void *_) {
    for (;;) {
        for (unsigned long i = 0, x = 1; i < (spins ? 4000 : 80000); i++) { x = x * 6364136223846793005ul + i; asm volatile("" : "+r"(x)); }
        double before = outside ? now() : 0;
        spins ? pthread_spin_lock(&spin) : pthread_mutex_lock(&mutex);
        stamp = outside ? before : now();
        spins ? pthread_spin_unlock(&spin) : pthread_mutex_unlock(&mutex);
        if (asked && stamp > asked + 20) { printf("STARVED: no lock within 20 ms (%s)\n", spins ? "spin lock" : "trylock"); exit(1); }
    }
}
int main(int count, char **words) {
    pthread_t other; double worst = 0;
    spins = atoi(words[1]); outside = atoi(words[2]); pthread_spin_init(&spin, 0); pthread_create(&other, 0, worker, 0);
    for (int i = 0; i < 20; i++) {
        usleep(1000); double began = asked = now();
        if (spins) pthread_spin_lock(&spin); else while (pthread_mutex_trylock(&mutex)) usleep(100);
        asked = 0; spins ? pthread_spin_unlock(&spin) : pthread_mutex_unlock(&mutex);
        double took = now() - began; if (took > worst) worst = took;
    }
    printf("right: the longest wait was %.3f ms (%s)\n", worst, spins ? "spin lock" : "trylock");
}
T
cc -O2 lock.c -o lock -pthread || exit 2
for _ in 1 2 3 4 5; do ./lock 0 0 && ./lock 1 0 && break; done > linux.txt
tail -n 1 linux.txt | grep -q 'right.*spin' || { echo "it fails on Linux too"; exit 2; }
for spins in 0 1; do cat > e$spins.toml <<T
[[member]]
name = "m"
cpus = $((spins + 1))
files = { "/lock" = "lock" }
command = ["/lock", "$spins", "${CONTROL:-0}"]
verdict = true
T
done
timeout 55 "$LOCKSTEP_BIN" run e0.toml e1.toml --repeat 3 --out out > run.txt 2>&1; code=$?
cat out/*/m.stdout
grep -q STARVED out/*/m.stdout && exit 1
[ $code = 0 ] || { cat run.txt; exit 2; }
