#!/bin/bash
# Known issue: A control group with threads bound to two CPUs, one of which it has to itself, gets more of the other than its weight is worth.
# Expects: a group of weight 300 has 75% of CPU 1, or more, beside one of weight 100. CONTROL=1 leaves out the latter's thread on CPU 0.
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
cd /sys/fs/cgroup; echo +cpu > cgroup.subtree_control; mkdir a b; echo 300 > b/cpu.weight
echo 0 > a/cgroup.procs
[ "$1" = 1 ] || /busy 1 100 700 > /dev/null &
/busy 2 100 700 > /dev/null &
echo 0 > b/cgroup.procs; /busy 2 100 600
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
[ "$percent" -ge 68 ]
