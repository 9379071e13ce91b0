// Work that branches on a word which another thread keeps changing, and so looks like a spin that keeps ending.
// For each kind it prints how long that takes, as a percentage of the same work beside a word that stands still.
#include "../guest/check.h"

#define STEERED(operand) \
    for (long round = 0; round < 50000000; round++) { \
        if (word & 1) asm volatile("rolq $1, %0; rolq $1, %0; nop" : operand(value)); \
        else asm volatile("nop; rolq $1, %0; rolq $1, %0" : operand(value)); \
    }

static volatile long word, step;

static void in_a_register(long value) { STEERED("+r") }
static void in_memory(long value) { STEERED("+m") }

static void *steer(void *unused) {
    for (;;) usleep(1000), word += step;
    return unused;
}

static long long took_ns(void (*work)(long), long by) {
    long long began_ns = now_ns(CLOCK_MONOTONIC);
    step = by, work(0);
    return now_ns(CLOCK_MONOTONIC) - began_ns;
}

// The host's speed varies, so the two take turns.
static void compare(void (*work)(long)) {
    long long sums_ns[2] = {0};
    for (int turn = 0; turn < 8; turn++) sums_ns[turn % 2] += took_ns(work, turn % 2);
    printf("%lld\n", 100 * sums_ns[1] / sums_ns[0]);
}

int main(void) {
    pthread_t thread;
    EQ(pthread_create(&thread, 0, steer, 0), 0);
    compare(in_a_register), compare(in_memory);
}
