// A wait that counts its rounds. With free computing it takes a whole number of charges of 4 ms, whatever the host's speed.
#include "../guest/check.h"

static volatile int turn;

static void *count(void *unused) {
    for (int round = 0; round < 8; round++) {
        struct timespec began, ended;
        clock_gettime(CLOCK_MONOTONIC, &began);
        for (volatile long rounds = 0; turn == round; rounds++) {}
        clock_gettime(CLOCK_MONOTONIC, &ended);
        long took_ns = (ended.tv_sec - began.tv_sec) * 1000000000 + ended.tv_nsec - began.tv_nsec;
        EQ(took_ns % 4000000 / 2000, 0);
    }
    return unused;
}

int main(void) {
    pthread_t thread;
    EQ(pthread_create(&thread, NULL, count, NULL), 0);
    for (; turn < 8; turn++) sleep_ms(21);
    EQ(pthread_join(thread, NULL), 0);
}
