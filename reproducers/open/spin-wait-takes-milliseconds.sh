#!/bin/bash
# Known issue: Two threads that hand work to each other by spinning can need milliseconds for each hand-over.
# Needs luck: the time of a hand-over depends on the host's tick and speed, and can be near its bound.
# Expects: a verdict is one that a Linux machine could give (B9, T14). On four CPUs, two threads hand a turn to and fro 4,000 times
# by spinning on a flag with 1,000 `pause`s between polls, and have 5 s for it. Linux needs milliseconds.
# CONTROL=1 has `sched_yield` in the loop. It needs two idle cores for the run on Linux.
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

enum { TURNS = 4000 };
static volatile int turn, control;
static void *player(void *side) {
    for (int mine = (long)side; mine < TURNS; mine += 2) {
        while (turn != mine) if (control) sched_yield(); else for (volatile int i = 0; i < 1000; i++) __builtin_ia32_pause();
        turn = mine + 1;
    }
}
int main(void) {
    pthread_t a, b; double began = now(); control = atoi(getenv("CONTROL"));
    pthread_create(&a, 0, player, (void *)0); pthread_create(&b, 0, player, (void *)1);
    while (turn < TURNS && now() < began + 5) usleep(20000);
    printf("%s: %d of %d hand-overs in %.2f s\n", turn == TURNS ? "RIGHT" : "WRONG", turn, TURNS, now() - began);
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
cpus = 4
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
