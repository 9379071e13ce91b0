// Libraries for cryptography take entropy from the clock's steps, and refuse to work if those are too much alike.
#include "check.h"
#include <x86intrin.h>

enum { STEPS = 4096 };

static long long by_clock(void) { return now_ns(CLOCK_MONOTONIC); }

static long long by_call(void) {
    struct timespec now;
    return OK(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now)), now.tv_sec * SECOND + now.tv_nsec;
}

static long long by_counter(void) { return __rdtsc(); }

// The bounds are those of SP 800-90B's health tests, for half a bit in each step.
static void check_steps(long long (*read)(void)) {
    int counts[256] = {0}, repeats = 0;
    long long last = read(), last_step = 0;
    for (int nth = 0; nth < STEPS; nth++) {
        for (volatile int round = 0; round < 50 + nth * 7 % 64; round++) {}
        long long step = read() - last;
        repeats = step == last_step ? repeats + 1 : 0;
        CHECK(step > 0 && repeats < 40 && ++counts[step & 255] < STEPS * 4 / 5);
        last += last_step = step;
    }
}

int main(void) { check_steps(by_clock), check_steps(by_counter), check_steps(by_call); }
