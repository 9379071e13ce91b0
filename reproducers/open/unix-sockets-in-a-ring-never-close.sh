#!/bin/bash
# Known issue: Unix sockets in a ring never close, and keep their locks.
# Expects: descriptors that are in flight between closed Unix sockets are released, as Linux's collector does (G1, B9). A worker
# sends its own socket and a locked file over a socket pair, and dies before they are received. The lock must then come free.
# CONTROL=1 sends only the locked file.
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
#include <sys/file.h>
#include <sys/socket.h>
int main(void) {
    if (!fork()) {
        int pair[2], lock = open("lock", O_RDWR | O_CREAT, 0644), count = 2 - atoi(getenv("CONTROL")); char room[CMSG_SPACE(8)] = "";
        flock(lock, LOCK_EX); socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
        struct iovec data = { "x", 1 }; struct msghdr message = { .msg_iov = &data, .msg_iovlen = 1, .msg_control = room, .msg_controllen = CMSG_SPACE(4 * count) };
        struct cmsghdr *rights = CMSG_FIRSTHDR(&message); *rights = (struct cmsghdr){ CMSG_LEN(4 * count), SOL_SOCKET, SCM_RIGHTS };
        memcpy(CMSG_DATA(rights), (int[]){ lock, pair[1] }, 4 * count); sendmsg(pair[0], &message, 0); _exit(0);
    }
    wait(0);
    for (int i = 0; i < 50; i++) {
        int pair[2]; socketpair(AF_UNIX, SOCK_STREAM, 0, pair); close(pair[0]); close(pair[1]); usleep(100000);
        if (!flock(open("lock", O_RDWR), LOCK_EX | LOCK_NB)) return !puts("RIGHT: the dead worker's lock came free");
    }
    puts("WRONG: a dead worker's lock was still held after 5 s");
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
