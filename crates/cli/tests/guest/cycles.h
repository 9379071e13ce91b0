// Compares the time-stamp counter with the clock.
#pragma once
#include "check.h"

typedef unsigned long long Counter(void);

// The narrowest of a few tries, since a busy host may pause us between the two readings.
static void stamp(Counter *counter, double *ns, double *cycles) {
    for (long long narrowest = SECOND, i = 0; i < 20; i++) {
        long long before = now_ns(CLOCK_MONOTONIC), counted = counter(), width = now_ns(CLOCK_MONOTONIC) - before;
        if (width < narrowest) narrowest = width, *ns = before, *cycles = counted;
    }
}

// Cycles pass as fast in a sleep of this length as in a busy loop.
static void check_one_rate(Counter *counter, long long pause_ms) {
    double ns[3], cycles[3];
    stamp(counter, &ns[0], &cycles[0]);
    while (now_ns(CLOCK_MONOTONIC) < ns[0] + 20 * MS) {}
    stamp(counter, &ns[1], &cycles[1]);
    sleep_ms(pause_ms);
    stamp(counter, &ns[2], &cycles[2]);
    double ratio = (cycles[1] - cycles[0]) / (ns[1] - ns[0]) / ((cycles[2] - cycles[1]) / (ns[2] - ns[1]));
    CHECK(ratio > 0.99 && ratio < 1.01);
}
