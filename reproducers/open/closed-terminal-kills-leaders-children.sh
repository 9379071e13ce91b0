#!/bin/sh
# Known issue: Closing a terminal kills a living leader's children.
# Expects: closing a terminal's master sends SIGHUP to the session's leader alone. The foreground group hears only once the leader has exited
# (promises G1 and G2). So a supervisor that handles SIGHUP keeps its worker.
# CONTROL=1 leaves the master open.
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
#include <pty.h>
static void note(int signal) {}
int main(int argc, char **argv) {
    int trigger = atoi(argv[1]), master, status, leader = forkpty(&master, 0, 0, 0);
    if (leader < 0) return 2;
    if (!leader) {
        if (!fork()) sleep(2), _exit(0);
        signal(SIGHUP, note);
        wait(&status);
        _exit(WIFSIGNALED(status) ? WTERMSIG(status) : 0);
    }
    sleep(1);
    if (trigger) close(master);
    if (wait(&status) < 0 || !WIFEXITED(status)) return 2;
    if (status) printf("WRONG: the worker was killed by signal %d, while its session's leader lived\n", WEXITSTATUS(status));
    else puts("right: the worker finished");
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
