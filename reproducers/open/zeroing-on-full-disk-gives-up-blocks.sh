#!/bin/sh
# Known issue: A refused `FALLOC_FL_ZERO_RANGE` gives up the file's blocks.
# Expects: on a full disk only what needs a new block gets ENOSPC, and overwrites work (promise D7). FALLOC_FL_ZERO_RANGE over blocks that a
# file already has needs none, and keeps them, so a log that is recycled this way goes on working, as on ext4.
# CONTROL=1 writes the zeroes by hand.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.c <<'C'
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
    static char data[65536], zeroes[65536];
    int trigger = atoi(argv[1]), log = open("log", O_RDWR | O_CREAT, 0600);
    memset(data, 'x', sizeof data);
    if (write(log, data, sizeof data) != sizeof data || fsync(log)) return 2;
    sleep(10); /* The disk becomes full meanwhile. */
    if (write(creat("other", 0600), data, sizeof data) >= 0 || errno != ENOSPC) return 2;
    int zeroing = (trigger ? fallocate(log, FALLOC_FL_ZERO_RANGE, 0, sizeof data) : pwrite(log, zeroes, sizeof data, 0)) < 0 ? errno : 0;
    pread(log, zeroes, 1, 0);
    int writing = pwrite(log, data, sizeof data, 0) < 0 || fsync(log) ? errno : 0;
    printf("%s: zeroing gave \"%s\", the old data is %s, and an overwrite then gave \"%s\"\n", zeroing || writing ? "WRONG" : "right", strerror(zeroing), zeroes[0] ? "there" : "gone", strerror(writing));
}
C
gcc -O1 -w -pthread m.c -o m || { echo "harness: cannot compile"; exit 2; }
trigger=1; [ "$CONTROL" = 1 ] && trigger=0
cat > e.toml <<TOML
[[fault]]
at = "5s"
disk = { member = "m", full = true }

[[member]]
name = "m"
command = ["/m", "$trigger"]
working_dir = "/root"
files = { "/m" = "m" }
verdict = true
TOML
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "harness: the episode itself did not pass"; exit 2; }
wrong=$(cat out/*/m.stdout | grep '^WRONG' | head -n 1)
[ -n "$wrong" ] && { echo "$wrong"; exit 1; }
cat out/*/m.stdout | grep '^right' | head -n 1 | grep . || { echo "harness: the program gave no answer"; exit 2; }
