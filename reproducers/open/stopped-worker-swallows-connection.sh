#!/bin/sh
# Known issue: A stopped worker takes the only `EPOLLEXCLUSIVE` wake-up, so stock nginx hangs.
# Expects: when workers share a listener by EPOLLEXCLUSIVE, as nginx's do, and one is stopped, another takes the next connection (promises G1,
# G2 and B9). On Linux a stopped process has left epoll_wait, so the wake-up goes on to the next.
# CONTROL=1 stops no worker.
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
#include <arpa/inet.h>
#include <sys/epoll.h>
int main(int argc, char **argv) {
    int trigger = atoi(argv[1]), unserved = 0;
    for (int victim = 0; victim < 2; victim++) {
        struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        socklen_t size = sizeof address;
        int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), workers[2];
        if (bind(listener, (void *)&address, size) || listen(listener, 16) || getsockname(listener, (void *)&address, &size)) return 2;
        for (int n = 0; n < 2; n++, usleep(100000)) {
            if ((workers[n] = fork())) continue;
            struct epoll_event event = {EPOLLIN | EPOLLEXCLUSIVE};
            int set = epoll_create1(0);
            epoll_ctl(set, EPOLL_CTL_ADD, listener, &event);
            for (;;) if (epoll_wait(set, &event, 1, -1) == 1) write(accept(listener, 0, 0), "x", 1);
        }
        if (trigger) kill(workers[victim], SIGSTOP);
        usleep(500000);
        int client = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){60}, sizeof(struct timeval));
        if (connect(client, (void *)&address, size)) return 2;
        unserved += read(client, &(char){0}, 1) != 1;
        for (int n = 0; n < 2; n++) kill(workers[n], SIGKILL), wait(0);
    }
    printf("%s: %d of 2 connections got no answer in 60 s, while a healthy worker was idle\n", unserved ? "WRONG" : "right", unserved);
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
