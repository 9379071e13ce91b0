#!/bin/bash
# Known issue: A busy program under ThreadSanitizer gets only one in seven signals of a 1 ms timer, where Linux gives it all of them.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 builds the program without the sanitizer.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state
cat > a.c <<'END'
#include <signal.h>
#include <stdio.h>
#include <time.h>
static _Atomic unsigned long ticks;
static void tick(int unused) { ticks++; }
static long now_ms(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000 + t.tv_nsec / 1000000; }
int main(void) {
    volatile unsigned long sum = 0;
    timer_t timer;
    struct timespec ms = {0, 1000000};
    signal(SIGALRM, tick);
    long began = now_ms();
    timer_create(CLOCK_MONOTONIC, NULL, &timer), timer_settime(timer, 0, &(struct itimerspec){ms, ms}, NULL);
    while (ticks < 60) sum++;
    long took = now_ms() - began;
    printf("%ld\n", took);
}
END
flag=-fsanitize=thread; [ "$CONTROL" = 1 ] && flag=
cc -w -O1 $flag a.c -o a || { echo "it could not compile"; exit 2; }
linux=$(for _ in {1..20}; do timeout 5 setarch -R ./a; done | sort -n | head -n 1)
((${linux:-999} < 100)) || { echo "it could not run: Linux took ${linux:-too many} ms"; exit 2; }
printf 'limit = "2s"\n[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
timeout 250 "$LOCKSTEP_BIN" run e.toml --repeat 9 > said 2>&1
median=$(cat out/*/m.stdout | sort -n | sed -n 5p)
[ "$median" ] || { echo "it could not run: $(tail -n 3 said)"; exit 2; }
seen="60 ticks of 1 ms took $linux ms on Linux and $median ms in a guest"
((median > 2 * linux)) && { echo "BUG: $seen"; exit 1; }
echo "right: $seen"
