#!/bin/bash
# Known issue: With `computing = "free"`, two runs with the same seed and date can differ if a thread counts in a loop while it waits for another thread.
# Expects: with free computing, the same seed and date give the same digest. A thread counts until another sets a flag, and prints the count.
# CONTROL=1 does not count.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
cat > a.c <<'END'
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static volatile int is_set;
static void *set(void *unused) { usleep(1000); is_set = 1; return NULL; }
int main(void) {
    unsigned long rounds = 0; pthread_t thread;
    pthread_create(&thread, NULL, set, NULL);
    while (!is_set) rounds += !CONTROL;
    printf("%lu\n", rounds);
}
END
gcc -O1 -DCONTROL="${CONTROL:-0}" -pthread a.c -o a || { echo 'harness: cannot compile'; exit 2; }
printf '[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
for out in one two; do
    timeout 150 "$LOCKSTEP_BIN" run e.toml --computing free --seed 1 --date 2027-01-05T12:00:00Z --out $out > log 2>&1 || { cat log; exit 2; }
done
cat {one,two}/e/m.stdout
[ "$(jq .digest one/e/report.json)" = "$(jq .digest two/e/report.json)" ]
