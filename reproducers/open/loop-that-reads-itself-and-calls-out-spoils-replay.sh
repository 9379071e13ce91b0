#!/bin/bash
# Known issue: A replay differs if a loop reads its own code and calls generated code or over 15 other pages 200,000 times, while it writes over 32 MiB between two stops or has over 10,000 mappings.
# Needs luck: the host's speed decides how many calls lie between two stops.
# Expects: a run replays exactly, or its report says why not. CONTROL=1 calls nothing.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
extern const volatile unsigned char __executable_start[], etext[];
static volatile int ticks;
static void *tick(void *unused) { while (!usleep(1000)) ticks++; }
int main(void) {
    for (int nth = 0; nth < 11000; nth++) mmap(0, 4096, nth % 2, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long (*size)(long) = memcpy(mmap(0, 4096, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), "\x48\x89\xf8\xc3", 4);
    unsigned long sum = 0;
    pthread_t thread;
    pthread_create(&thread, 0, tick, 0);
    while (ticks < 40)
        for (const volatile unsigned char *at = __executable_start; at < etext; at++) sum = sum * 31 + (CONTROL ? *at : size(*at));
    printf("%lx\n", sum);
}
END
gcc -O1 -w -DCONTROL="${CONTROL:-0}" -pthread a.c -o a || { echo 'harness: cannot compile'; exit 2; }
printf '[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; echo 'harness: the episode did not pass'; exit 2; }
grep -q '"not_replayable": *"' out/e/report.json && { echo 'the report says that it cannot be replayed'; exit 0; }
timeout 200 "$LOCKSTEP_BIN" replay out/e > log 2>&1; status=$?
[ $status = 0 ] && { echo 'it replays'; exit 0; }
head -n 4 log; [ $status = 3 ] || { echo "harness: the replay ended with $status"; exit 2; }
echo 'a run that was reported as replayable differed in its replay'; exit 1
