// Checks for the system call tests. Include this first.
//
// Each test is one program. It runs on plain Linux and in a guest, in an empty
// working folder, and must exit 0 with the same stdout on both.
#pragma once
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MS 1000000LL
#define SECOND 1000000000LL

#define FAIL(format, ...) \
    (fprintf(stderr, "%s:%d: " format " (errno: %m)\n", __FILE__, __LINE__, __VA_ARGS__), _exit(1))

// The condition holds.
#define CHECK(condition) ((condition) ? (void)0 : FAIL("%s", #condition))

// Two integers are equal.
#define EQ(actual, expected) ({ \
    long long actual_ = (long long)(actual), expected_ = (long long)(expected); \
    if (actual_ != expected_) FAIL("%s is %lld, not %lld", #actual, actual_, expected_); })

// The call does not return -1. Gives its result.
#define OK(call) ({ __auto_type result_ = (call); if ((long)result_ == -1) FAIL("%s failed", #call); result_; })

// The call returns -1 with this errno.
#define FAILS(call, error) ({ \
    errno = 0; long failed_ = (long)(call); \
    if (failed_ != -1 || errno != (error)) FAIL("%s gave %ld, not %s", #call, failed_, #error); })

// Runs a `void (void)` function, and prints its name.
#define RUN(test) (test(), puts(#test), fflush(stdout))

// Runs statements in a forked child, which exits 0 after them. Gives its pid.
#define CHILD(...) ({ fflush(stdout); pid_t child_ = OK(fork()); if (!child_) { __VA_ARGS__; fflush(stdout); _exit(0); } child_; })

// Like RUN, in a child, for a test that changes its process for good.
#define RUN_APART(test) EQ(wait_status(CHILD(RUN(test))), 0)

static inline int wait_status(pid_t child) {
    int status;
    EQ(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), child);
    return status;
}

static inline long long now_ns(clockid_t clock) {
    struct timespec now;
    OK(clock_gettime(clock, &now));
    return now.tv_sec * SECOND + now.tv_nsec;
}

static inline struct timespec timespec_of(long long ns) { return (struct timespec){ns / SECOND, ns % SECOND}; }

static inline void sleep_ms(long long ms) {
    struct timespec left = timespec_of(ms * MS);
    OK(TEMP_FAILURE_RETRY(nanosleep(&left, &left)));
}

// Waits until a process has been seen asleep twice, some time apart.
static inline void await_sleep(pid_t process) {
    char path[32], state;
    sprintf(path, "/proc/%d/stat", process);
    for (int seen = 0; seen < 2; seen = state == 'S' ? seen + 1 : 0) {
        sleep_ms(2);
        FILE *stat = fopen(path, "r");
        CHECK(stat && fscanf(stat, "%*d %*s %c", &state) == 1 && !fclose(stat));
    }
}
