#!/bin/sh
# Known issue: A file lock outlives its process.
# Expects: no POSIX lock outlasts its process (promises G1 and D8). One thread waits in F_SETLKW, and another closes the descriptor to give up
# on it. When the lock comes free, Linux gives the waiter EBADF and keeps no lock.
# CONTROL=1 leaves the descriptor open.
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
#include <pthread.h>
static int fd;
static struct flock whole = {.l_type = F_WRLCK};
static void *take(void *unused) { fcntl(fd, F_SETLKW, &whole); return 0; }
int main(int argc, char **argv) {
    int trigger = atoi(argv[1]), own = open("lock", O_RDWR | O_CREAT, 0600);
    if (fcntl(own, F_SETLK, &whole)) return 2;
    if (!fork()) {
        pthread_t waiter;
        fd = own;
        pthread_create(&waiter, 0, take, 0);
        usleep(200000);
        if (trigger) close(fd);
        pthread_join(waiter, 0);
        _exit(0);
    }
    sleep(1);
    fcntl(own, F_SETLK, &(struct flock){.l_type = F_UNLCK});
    wait(0);
    sleep(1);
    if (fcntl(own, F_GETLK, &whole)) return 2;
    if (whole.l_type == F_UNLCK) puts("right: the file is free once the other process has ended");
    else puts("WRONG: the file is still locked by a process that has ended and been reaped");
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
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "harness: the episode itself did not pass"; exit 2; }
wrong=$(cat out/*/m.stdout | grep '^WRONG' | head -n 1)
[ -n "$wrong" ] && { echo "$wrong"; exit 1; }
cat out/*/m.stdout | grep '^right' | head -n 1 | grep . || { echo "harness: the program gave no answer"; exit 2; }
