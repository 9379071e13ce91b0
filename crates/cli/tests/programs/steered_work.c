// Work that branches on a word which another thread keeps changing, and so looks like a spin that keeps ending.
// For each kind it prints how long that takes, as a percentage of the same work beside a word that stands still.
#include "../guest/check.h"

#define PAIRS 51
#define STEERED(operand) \
    for (long round = 0; round < 15000000; round++) { \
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

static long long took_ns(void (*work)(long), long from, long by) {
    long long began_ns = now_ns(CLOCK_MONOTONIC);
    step = by, word = from, work(0);
    return now_ns(CLOCK_MONOTONIC) - began_ns;
}

static int rising(const void *a, const void *b) { return *(const long long *)a - *(const long long *)b; }

// The host's speed varies, so the two take turns, and the median pair counts.
static void compare(void (*work)(long)) {
    long long percents[PAIRS];
    for (int pair = 0; pair < PAIRS; pair++) {
        // The two branches need not cost the same, and steered work spends half of its time in each.
        long long even_ns = took_ns(work, 0, 0), odd_ns = took_ns(work, 1, 0);
        percents[pair] = 100 * took_ns(work, pair, 1) / (2 * even_ns * odd_ns / (even_ns + odd_ns));
    }
    qsort(percents, PAIRS, sizeof *percents, rising);
    printf("%lld\n", percents[PAIRS / 2]);
}

int main(void) {
    pthread_t thread;
    EQ(pthread_create(&thread, 0, steer, 0), 0);
    compare(in_a_register), compare(in_memory);
}
