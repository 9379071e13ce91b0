#!/bin/bash
# Known issue: Threads that are bound to one CPU, and had less than free threads did, keep that CPU to themselves until they have made up for it.
# Expects: each of seven busy threads has 29% of a CPU. Two are bound to CPU 0, and four of the rest come late. CONTROL=1 has them come at once.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > busy.c <<'END'
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static long ms(clockid_t id) { struct timespec t; clock_gettime(id, &t); return t.tv_sec * 1000 + t.tv_nsec / 1000000; }
// usage: busy CPU_MASK FROM_MS TO_MS. Prints its percentage of a CPU between those times.
int main(int n, char **v) {
    long mask = atol(v[1]), began = ms(CLOCK_MONOTONIC), from = atol(v[2]), to = atol(v[3]);
    if (sched_setaffinity(0, sizeof mask, (void *)&mask)) return 2;
    while (ms(CLOCK_MONOTONIC) < began + from) {}
    long had = ms(CLOCK_THREAD_CPUTIME_ID);
    while (ms(CLOCK_MONOTONIC) < began + to) {}
    printf("%ld\n", 100 * (ms(CLOCK_THREAD_CPUTIME_ID) - had) / (to - from));
}
END
gcc -O1 busy.c -o busy || exit 2
cat > run.sh <<'END'
/busy 1 700 1100 &
/busy 1 700 1100 > /dev/null &
/busy 3 700 1100 > /dev/null &
[ "$1" = 1 ] || sleep 0.6
for _ in 1 2 3 4; do /busy 3 0 1100 > /dev/null & done
wait
END
cat > e.toml <<END
seed = 1
computing = "free"
[[member]]
name = "m"
cpus = 2
command = ["sh", "-e", "/run.sh", "${CONTROL:-0}"]
files = { "/busy" = "busy", "/run.sh" = "run.sh" }
verdict = true
END
"$LOCKSTEP_BIN" run e.toml > log 2>&1 && [ -s out/e/m.stdout ] || { cat log; exit 2; }
percent=$(cat out/e/m.stdout); echo "it had $percent%"
[ "$percent" -le 36 ]
