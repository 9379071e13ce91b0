#!/bin/sh
# Known issue: A nonblocking `splice` from a Unix socket blocks.
# Expects: splice with SPLICE_F_NONBLOCK from an empty Unix stream socket gives EAGAIN at once, as on Linux (promises G1 and G2).
# CONTROL=1 also makes the socket itself non-blocking.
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
#include <sys/socket.h>
static void wake(int signal) {}
int main(int argc, char **argv) {
    int trigger = atoi(argv[1]), pair[2], ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | (trigger ? 0 : SOCK_NONBLOCK), 0, pair) || pipe(ends)) return 2;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = wake}, 0);
    alarm(60);
    if (splice(pair[0], 0, ends[1], 0, 4096, SPLICE_F_NONBLOCK) < 0 && errno == EAGAIN) puts("right: the splice gave EAGAIN");
    else printf("WRONG: the splice blocked until an alarm after 60 s (%m)\n");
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
