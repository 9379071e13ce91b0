#!/bin/bash
# Known issue: While a process that was killed for memory still waits for the disk, every other process of the member stops at its next system call, for up to a second for each victim, though it asks for no memory.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out the stall.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"; mkdir "$HOME"
cat > a.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
static void serve(void) {
    sleep(3);
    for (int job = 0; job < 8; job++, usleep(200000))
        if (!fork()) {
            char *data = memset(malloc(60 << 20), job + 1, 60 << 20);
            int file = open("/var/lib/job", O_WRONLY | O_CREAT, 0600);
            _exit(write(file, data + job, 4096) != 4096 || fsync(file));
        }
    _exit(0);
}
int main(void) {
    double longest = 0;
    if (!fork()) serve();
    for (int beat = 0; beat < 1000; beat++) {
        double began = now();
        usleep(10000);
        if (now() - began > longest) longest = now() - began;
    }
    printf("longest %.0f\n", longest);
}
END
gcc -O0 a.c -o a || { echo "cannot compile"; exit 2; }
{
    [ "${CONTROL:-0}" = 1 ] || echo 'fault = [{ at = "2500ms", disk = { member = "m", stall = true } }, { at = "8s", disk = { member = "m" } }]'
    printf '%s\n' 'real_limit = "100s"' '[[member]]' 'name = "m"' 'cpus = 4' 'memory = "256MiB"' 'files = { "/a" = "a" }' 'command = ["/a"]' 'verdict = true'
} > e.toml
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1 || { head log; echo "could not run"; exit 2; }
longest=$("$LOCKSTEP_BIN" logs out/e m | sed -n 's/.*longest //p')
[ -n "$longest" ] || { echo "could not run: no answer"; exit 2; }
[ "$longest" -lt 150 ] && { echo "right: the longest sleep of 10 ms took $longest ms"; exit 0; }
echo "wrong: in a process that takes no memory, a sleep of 10 ms took $longest ms"; exit 1
