#!/bin/sh
# Known issue: If a loop reads the clock often, a CPU profile attributes all of the loop's time to those clock readings.
# The loop computes for about 1 us between readings. A tenth of its 100 samples must be in its own code. CONTROL=1 leaves the readings out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > profile.c <<'T'
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
extern char __executable_start, etext;
static volatile int samples, own;
static void sample(int signal, siginfo_t *info, void *context) {
    char *at = (char *)((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    samples++, own += at >= &__executable_start && at < &etext;
}
int main(int count, char **words) {
    int reads = !atoi(words[1]); struct timespec now;
    sigaction(SIGPROF, &(struct sigaction){.sa_sigaction = sample, .sa_flags = SA_SIGINFO}, 0);
    setitimer(ITIMER_PROF, &(struct itimerval){{0, 4000}, {0, 4000}}, 0);
    while (samples < 100) {
        for (unsigned long i = 0, x = 1; i < 800; i++) { x = x * 6364136223846793005ul + i; asm volatile("" : "+r"(x)); }
        if (reads) clock_gettime(CLOCK_MONOTONIC, &now);
    }
    printf("%s: %d samples in its own code\n", own < 10 ? "SKEWED" : "right", own);
}
T
cc -O2 profile.c -o profile || exit 2
./profile 0 | grep right || { echo "it fails on Linux too"; exit 2; }
printf '[[member]]\nname = "m"\nfiles = { "/profile" = "profile" }\ncommand = ["/profile", "%s"]\nverdict = true\n' "${CONTROL:-0}" > e.toml
timeout 55 "$LOCKSTEP_BIN" run e.toml --out out || exit 2
cat out/e/m.stdout; grep -q right out/e/m.stdout
