// Two threads take turns by spinning, after work whose rounds are too long to follow. It prints the nanoseconds of a round.
#include "../guest/check.h"
#include <stdatomic.h>

#define ROUNDS 100

static pthread_barrier_t start;
static atomic_long turn;

static void *take_turns(void *me) {
    pthread_barrier_wait(&start);
    for (long mine = (long)me; mine < 2 * ROUNDS; mine += 2) {
        while (turn != mine) {}
        turn++;
    }
    return me;
}

int main(void) {
    pthread_t thread;
    EQ(pthread_barrier_init(&start, 0, 2), 0);
    EQ(pthread_create(&thread, 0, take_turns, (void *)1), 0);
    for (unsigned long round = 0, value = 1; round < 25000; round++) asm volatile(".rept 1000; imul %0, %0; .endr" : "+r"(value));
    long long began_ns = now_ns(CLOCK_MONOTONIC);
    take_turns(0);
    EQ(pthread_join(thread, 0), 0);
    printf("%lld\n", (now_ns(CLOCK_MONOTONIC) - began_ns) / ROUNDS);
}
