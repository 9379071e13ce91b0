#!/bin/bash
# Known issue: `recvmmsg` drops an error that follows its first message, `__WNOTHREAD` is ignored, a sleep of zero skips the timer slack, and `/proc/PID/fd` is not empty once the first thread has exited. Only a parent's trace of a first thread reports a death, terminals from 256 up have other device numbers, and a reader under `SO_RCVLOWAT` misses what had come if its connection is dissolved.
# CONTROL=1 runs the program on this machine instead.
LOCKSTEP_BIN=$(realpath "$(command -v "${LOCKSTEP_BIN:-lockstep}")") || exit 2
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static void say(const char *what, int is_right) { printf("%s: %s\n", is_right ? "RIGHT" : "WRONG", what); }
static void *wait_for_own(void *unused) { say("__WNOTHREAD", waitpid(-1, NULL, __WNOTHREAD) < 0 && errno == ECHILD); return NULL; }
static void *outlive(void *first) {
    pthread_join((pthread_t)first, NULL);
    int tries = 200;
    while (!access("/proc/self/fd/1", F_OK) && --tries) usleep(10000);
    say("/proc/PID/fd", tries);
    exit(0);
}
static int ids[2];
static void *be_traced(void *unused) { write(ids[1], &(pid_t){gettid()}, sizeof(pid_t)), sleep(20), _exit(0); }
static void trace_to_death(const char *what, int is_thread) {
    pid_t child = fork(), tracee;
    if (!child) {
        if (is_thread) pthread_create(&(pthread_t){0}, NULL, be_traced, NULL), sleep(20);
        else if (!fork()) be_traced(NULL);
        wait(NULL), _exit(0);
    }
    int status;
    read(ids[0], &tracee, sizeof tracee);
    if (ptrace(PTRACE_ATTACH, tracee, 0, 0) || waitpid(tracee, &status, __WALL) != tracee) kill(tracee, SIGKILL), exit(2);
    kill(tracee, SIGKILL);
    say(what, waitpid(tracee, &status, __WALL) == tracee && WIFSIGNALED(status));
    waitpid(child, NULL, 0);
}
static void *dissolve(void *socket) { usleep(500000), connect(*(int *)socket, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)); return NULL; }
int main(void) {
    if (pipe(ids)) return 2;
    trace_to_death("the death of a traced grandchild", 0);
    trace_to_death("the death of a traced second thread", 1);

    int master;
    struct stat terminal;
    for (int count = 0; count <= 256; count++) if ((master = posix_openpt(O_RDWR | O_NOCTTY)) < 0) return 2;
    if (stat(ptsname(master), &terminal)) return 2;
    say("a terminal's major number", major(terminal.st_rdev) == 136);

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

    if (connect(client = socket(AF_INET, SOCK_STREAM, 0), &address, len)) return 2;
    write(accept(listener, NULL, NULL), "x", 1);
    setsockopt(client, SOL_SOCKET, SO_RCVLOWAT, &(int){10}, sizeof(int));
    pthread_create(&thread, NULL, dissolve, &client);
    say("SO_RCVLOWAT", read(client, (char[20]){0}, 20) == 1);
    pthread_join(thread, NULL);

    struct timespec from, to;
    clock_gettime(CLOCK_MONOTONIC, &from);
    for (int count = 0; count < 1000; count++) nanosleep(&(struct timespec){}, NULL);
    clock_gettime(CLOCK_MONOTONIC, &to);
    say("nanosleep", (to.tv_sec - from.tv_sec) * 1e9 + to.tv_nsec - from.tv_nsec > 20e6);

    pthread_create(&thread, NULL, outlive, (void *)pthread_self());
    pthread_exit(NULL);
}
END
gcc -O1 -w -pthread a.c -o a || exit 2
timeout 60 ./a > said && ! grep WRONG said || { echo "harness: the program is not right on this Linux"; exit 2; }
[ "${CONTROL:-0}" = 1 ] && exit 0
printf '[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; exit 2; }
! grep WRONG out/e/m.stdout
