#!/bin/sh
# Known issue: A `throttle` outlasts its undoing by seconds.
# Expects: `throttle` with `by = 1` ends the slowdown, at the fault's time (promises V9, T9). A job of about 50 ms begins while its
# member is 1,000 times slower. The throttle ends at 2 s, so the job must be done soon after, and surely by 2.5 s.
# CONTROL=1 begins the job just after the throttle has ended.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > job.c <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(int count, char **arguments) {
    long ms = atol(arguments[1]);
    struct timespec at = {ms / 1000, ms % 1000 * 1000000};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL);
    for (volatile long step = 0; step < 40000000; step++) {}
    clock_gettime(CLOCK_MONOTONIC, &at);
    printf("%ld\n", at.tv_sec * 1000 + at.tv_nsec / 1000000);
}
END
gcc -O1 -o job job.c || exit 2
begins=1900; [ "$CONTROL" = 1 ] && begins=2001
cat > e.toml <<END
[[member]]
name = "m"
command = ["/job", "$begins"]
files = { "/job" = "job" }
verdict = true
[[fault]]
at = "1s"
throttle = { member = "m", by = 1000 }
[[fault]]
at = "2s"
throttle = { member = "m", by = 1 }
END
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --repeat 3 --real-limit 30s --out out > log || { cat log; echo "the episode itself did not pass"; exit 2; }
done_ms=$(cat out/e-*/m.stdout | sort -n | tail -1)
echo "the throttle ended at 2000 ms, and the job was done at $done_ms ms"
[ "$done_ms" -lt 2500 ]
