#!/bin/bash
# Known issue: `recvmmsg` drops an error that follows its first message, `__WNOTHREAD` is ignored, `SIGXCPU` does not raise the soft limit, `capget` finds no process 1, and `madvise` takes unknown advice for no pages.
# CONTROL=1 runs the program on this machine instead.
LOCKSTEP_BIN=$(realpath "$(command -v "${LOCKSTEP_BIN:-lockstep}")") || exit 2
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile int is_past;
static void note(int signal) { is_past = 1; }
static void say(const char *what, int is_right) { printf("%s: %s\n", is_right ? "RIGHT" : "WRONG", what); }
static void *wait_for_own(void *unused) { say("__WNOTHREAD", waitpid(-1, NULL, __WNOTHREAD) < 0 && errno == ECHILD); return NULL; }
int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t len = sizeof address;
    if (bind(listener, &address, len) || listen(listener, 1) || getsockname(listener, &address, &len) || connect(client, &address, len)) return 2;
    int server = accept(listener, NULL, NULL);
    char byte;
    struct iovec room = {&byte, 1};
    struct mmsghdr two[2] = {{{.msg_iov = &room, .msg_iovlen = 1}}, {{.msg_iov = &room, .msg_iovlen = 1}}};
    write(server, "x", 1);
    setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    if (!fork()) usleep(500000), _exit(0);
    close(server);
    if (recvmmsg(client, two, 2, 0, NULL) == 1) say("recvmmsg", read(client, &byte, 1) < 0 && errno == ECONNRESET);

    pthread_t thread;
    pthread_create(&thread, NULL, wait_for_own, NULL), pthread_join(thread, NULL);
    say("capget", !syscall(SYS_capget, (int[]){0x20080522, 1}, (int[6]){}));
    say("madvise", madvise(NULL, 0, 12345) < 0);

    struct rlimit limit = {1, 100};
    signal(SIGXCPU, note), setrlimit(RLIMIT_CPU, &limit);
    while (!is_past) {}
    say("SIGXCPU", !getrlimit(RLIMIT_CPU, &limit) && limit.rlim_cur > 1);
}
END
gcc -O1 -w -pthread a.c -o a || exit 2
timeout 60 ./a > said && ! grep WRONG said || { echo "harness: the program is not right on this Linux"; exit 2; }
[ "${CONTROL:-0}" = 1 ] && exit 0
printf '[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; exit 2; }
! grep WRONG out/e/m.stdout
