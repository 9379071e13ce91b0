#!/bin/bash
# Known issue: With free computing, a loop that sizes its next round by the clock, as .NET's runtime does, can compute for minutes.
# Needs luck: it rests on real time, since the host must not finish the loop within the limit.
# CONTROL=1 charges for computing.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <immintrin.h>
#include <time.h>
long now(void) { struct timespec it; clock_gettime(CLOCK_MONOTONIC, &it); return it.tv_sec * 1000000000 + it.tv_nsec; }
int main(void) {
    for (int measurement = 0; measurement < 8; measurement++) {
        int all = 0, next = 28;
        for (long began = now(), took = 0; took < 1000;) {
            for (int round = 0; round < next; round++) _mm_pause();
            took = now() - began, all += next;
            next = took ? (int)((double)all * (1000 - took) / took) + 1 : all / 4;
            if (next < 4) next = 4;
        }
    }
}
END
cc -w -O1 -fwrapv a.c -o a || exit 2
echo "member = [{ name = 'm', command = ['sh', '-c', '/a; /a; /a; /a; /a; /a'], files = { '/a' = 'a' }, verdict = true }]" > e.toml
if [ "$CONTROL" = 1 ]; then cost=charged; else cost=free; fi
"$LOCKSTEP_BIN" run e.toml --computing $cost --real-limit 8s --seed 2 --date 2027-01-01T00:00:00Z > log
code=$?; cat log
[ $code = 0 ] && exit 0
grep -q 'of real time' log && exit 1
exit 2
