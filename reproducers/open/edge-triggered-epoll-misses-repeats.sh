#!/bin/bash
# Known issue: Edge-triggered epoll misses Linux's repeats of `EPOLLOUT`.
# Expects: a program that works on Linux works here (G2, B9). A writer sends one message for each edge-triggered EPOLLOUT on a Unix
# socket. Linux gives a new edge each time that the peer has read a message, so all 100 are sent. In a guest there is no second
# edge, and the writer hangs.
# CONTROL=1 is level-triggered.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -p app; cat > a.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <sys/epoll.h>
#include <sys/socket.h>
int main(void) {
    int pair[2], poller = epoll_create1(0), sent = 0; char message[8];
    struct epoll_event event = { EPOLLOUT | (atoi(getenv("CONTROL")) ? 0 : EPOLLET) };
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    if (!fork()) { close(pair[0]); while (read(pair[1], message, 8) > 0); _exit(0); }
    epoll_ctl(poller, EPOLL_CTL_ADD, pair[0], &event);
    while (sent < 100 && epoll_wait(poller, &event, 1, 5000) == 1) sent += write(pair[0], "message", 8) == 8;
    printf("%s: %d of 100 messages were sent\n", sent == 100 ? "RIGHT" : "WRONG", sent);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread  a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
linux=$(timeout 30 app/a | tail -n 1); echo "Linux: $linux"
case $linux in RIGHT*) ;; *) echo "harness: the program is not right on this Linux"; exit 2;; esac
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
command = ["/app/a"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
