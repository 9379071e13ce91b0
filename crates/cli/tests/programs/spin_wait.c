// Waits for another thread in a loop whose state repeats, though it writes memory on the way.
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static volatile long turn, phase;

static void *pass_turns(void *unused) {
    for (; turn < 3; turn++) {
        usleep(10000);
        printf("%ld\n", phase);
    }
    return unused;
}

int main(void) {
    pthread_t other;
    pthread_create(&other, NULL, pass_turns, NULL);
    while (turn < 3) phase = (phase + 1) % 5;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    printf("%ld ms\n", now.tv_sec * 1000 + now.tv_nsec / 1000000);
}
