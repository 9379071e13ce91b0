#!/bin/sh
# Known issue: System V semaphores' waiters miss their wake-up.
# Expects: a System V semaphore operation that can go on is completed at that instant, for the process that waits (promises G1, D8 and B9). So
# a process that waits for zero passes a gate that is opened and shut again, and one that waits for a unit gets it though the set is then
# removed.
# CONTROL=1 waits 10 ms between the two steps.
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
#include <sys/sem.h>
static int change(int set, int by) { return semop(set, &(struct sembuf){0, by, 0}, 1); }
int main(int argc, char **argv) {
    int trigger = atoi(argv[1]), stuck = 0, refused = 0, status;
    for (int round = 0; round < 50; round++) {
        int set = semget(IPC_PRIVATE, 1, 0600);
        if (change(set, 1)) return 2;
        if (!fork()) alarm(2), _exit(change(set, 0) != 0);
        while (semctl(set, 0, GETZCNT) != 1) usleep(10000);
        change(set, -1);
        if (!trigger) usleep(10000);
        change(set, 1);
        wait(&status), stuck += status != 0;

        change(set, -1);
        if (!fork()) _exit(change(set, -1) != 0);
        while (semctl(set, 0, GETNCNT) != 1) usleep(10000);
        change(set, 1);
        if (!trigger) usleep(10000);
        semctl(set, 0, IPC_RMID);
        wait(&status), refused += status != 0;
    }
    printf("%s: of 50 waiters, %d slept through a zero, and %d got an error for a unit that was posted to them\n", stuck || refused ? "WRONG" : "right", stuck, refused);
}
C
gcc -O1 -w -pthread m.c -o m || { echo "harness: cannot compile"; exit 2; }
trigger=1; [ "$CONTROL" = 1 ] && trigger=0
cat > e.toml <<TOML
[[member]]
name = "m"
command = ["/m", "$trigger"]
working_dir = "/root"
files = { "/m" = "m" }
verdict = true
TOML
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --repeat 8 --real-limit 60s --out out || { echo "harness: the episode itself did not pass"; exit 2; }
wrong=$(cat out/*/m.stdout | grep '^WRONG' | head -n 1)
[ -n "$wrong" ] && { echo "$wrong"; exit 1; }
cat out/*/m.stdout | grep '^right' | head -n 1 | grep . || { echo "harness: the program gave no answer"; exit 2; }
