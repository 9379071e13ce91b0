#!/bin/bash
# Known issue: Arming a timer costs a member time in proportion to the timers that it has armed: about 17 us with 128,000, against 0.5 us with 2,000.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has 4,000 timers in place of 128,000.
dir=$(mktemp -d) || exit 2
trap 'rm -rf "$dir"' EXIT
cd "$dir" || exit 2
export HOME=$dir XDG_CACHE_HOME=$dir/cache XDG_STATE_HOME=$dir/state TMPDIR=$dir
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
count=128000; [ "$CONTROL" = 1 ] && count=4000
cc -O2 -x c -o m - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <time.h>
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static long arm(long count) {
    long began = now();
    for (long i = 0; i < count; i++) {
        struct itimerspec at = {{0, 0}, {1000 + rand() % 10000, 0}};
        if (timerfd_settime(timerfd_create(CLOCK_MONOTONIC, 0), 0, &at, 0)) exit(9);
    }
    return (now() - began) / count;
}
int main(int argc, char **argv) {
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){1 << 20, 1 << 20});
    long first = arm(2000);
    arm(atol(argv[1]) - 4000 + 1);
    printf("%ld %ld\n", first, arm(2000));
}
END
printf '[[member]]\nname = "m"\ncommand = ["/m", "%s"]\nfiles = { "/m" = "m" }\nverdict = true\n' $count > e.toml
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1 || { tail -n 3 log; exit 2; }
read -r first last < out/e/m.stdout || exit 2
echo "making and arming a timer took $first ns of cluster time for the first 2,000, and $last ns for the last 2,000 of $count"
[ "$last" -lt $((first * 6)) ]
