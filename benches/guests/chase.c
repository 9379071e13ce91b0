// At each millisecond, chases pointers through 512 KiB. It prints the median of the microseconds that this took.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { LINES = 8192, ROUNDS = 8000 };
static struct { _Alignas(64) volatile int next; } lines[LINES];
static long took_us[ROUNDS];

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int by_size(const void *one, const void *other) { return *(const long *)one - *(const long *)other; }

int main(void) {
    for (int line = 1; line < LINES; line++) {
        int other = rand() % line;
        lines[line].next = lines[other].next, lines[other].next = line;
    }
    for (int round = 0; round < ROUNDS; round++) {
        usleep(1000 - now_us() % 1000);
        long began_us = now_us();
        for (int line = lines[0].next; line;) line = lines[line].next;
        took_us[round] = now_us() - began_us;
    }
    qsort(took_us, ROUNDS, sizeof(long), by_size);
    printf("%ld\n", took_us[ROUNDS / 2]);
}
