// Prints the CPU time that each of some common calls takes, in nanoseconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Long enough that a guest's charges of 2 ms do not show.
#define SPAN_NS 100000000

#define TIME(name, ...) do { \
    long long began_ns = cpu_ns(), rounds = 0; \
    for (; cpu_ns() - began_ns < SPAN_NS; rounds += 100) for (int round = 0; round < 100; round++) { __VA_ARGS__; } \
    printf("%s %lld\n", name, (cpu_ns() - began_ns) / rounds); \
} while (0)

static char buffer[1 << 16];
static int there[2], back[2], pair[2];

static long long cpu_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void pass(int to, int from, size_t len) {
    if (write(to, buffer, len) < 0 || read(from, buffer, len) < 0) _exit(1);
}

static void *echo(void *forever) {
    for (char byte; forever && read(there[0], &byte, 1) == 1 && write(back[1], &byte, 1) == 1;) {}
    return 0;
}

int main(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    struct sockaddr *name = (struct sockaddr *)&address;
    socklen_t len = sizeof address;
    struct stat status;
    pthread_t thread;
    cpu_set_t one = {0};
    CPU_SET(sched_getcpu(), &one);
    int file = open("file", O_CREAT | O_RDWR, 0600), udp = socket(AF_INET, SOCK_DGRAM, 0);
    if (sched_setaffinity(0, sizeof one, &one) || pipe(there) || pipe(back) || socketpair(AF_UNIX, SOCK_STREAM, 0, pair)) return 1;
    if (bind(udp, name, len) || getsockname(udp, name, &len) || connect(udp, name, len)) return 1;

    TIME("getppid", getppid());
    TIME("sched_yield", sched_yield());
    TIME("fstat", syscall(SYS_fstat, file, &status));
    TIME("stat", stat("/usr/bin/env", &status));
    TIME("open and close", close(open("/usr/bin/env", O_RDONLY)));
    TIME("create and unlink", close(creat("other", 0600)), unlink("other"));
    TIME("two renames", rename("file", "other"), rename("other", "file"));
    TIME("write and read a file", if (pwrite(file, buffer, 4096, 0) < 0 || pread(file, buffer, 4096, 0) < 0) return 1);
    TIME("100 B through a pipe", pass(there[1], there[0], 100));
    TIME("32 KiB through a pipe", pass(there[1], there[0], 32768));
    TIME("100 B through a Unix socket", pass(pair[1], pair[0], 100));
    TIME("100 B through UDP", pass(udp, udp, 100));
    TIME("socket and close", close(socket(AF_INET, SOCK_STREAM, 0)));
    TIME("poll", poll(&(struct pollfd){back[0], POLLIN}, 1, 0));
    TIME("4 KiB of getrandom", syscall(SYS_getrandom, buffer, 4096, 0));
    TIME("start and join a thread", pthread_create(&thread, 0, echo, 0), pthread_join(thread, 0));
    pthread_create(&thread, 0, echo, &thread);
    TIME("a round trip between threads", pass(there[1], back[0], 1));
}
