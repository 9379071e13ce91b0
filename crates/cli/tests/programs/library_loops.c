// Loops that make no call, and that a timer stops. The arguments are the MiB that each thread writes in a round, the
// timer's period in ms, how many of those to run for, the threads, and which library call follows the writes.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>

static volatile int ticks;
static long bytes, last_tick, kind;

static void tick(int unused) { ticks++; }

static int compare(const void *one, const void *other) { return *(const char *)one - *(const char *)other; }

static long call_library(long round) {
    char text[64] = {0};
    memcpy(text, &round, sizeof round);
    switch (kind) {
    case 0: return snprintf(text, sizeof text, "%ld", round);
    case 1: return snprintf(text, sizeof text, "%g", round / 7.0), strtod(text, NULL);
    case 2: return qsort(text, 8, 1, compare), text[0];
    default: return random() + strlen(text);
    }
}

static void *work(void *unused) {
    volatile char *heap = malloc(bytes);
    long rounds = 0, sum = 0;
    while (ticks < last_tick) {
        for (long at = 0; at < bytes; at += 64) heap[at]++;
        for (int nth = 0; nth < 100000; nth++) sum += call_library(rounds++);
    }
    printf("%ld %ld\n", rounds, sum);
    return NULL;
}

int main(int count, char **words) {
    bytes = atol(words[1]) << 20, last_tick = atol(words[3]), kind = atol(words[5]);
    struct timeval period = {0, atol(words[2]) * 1000};
    int others = atoi(words[4]) - 1;
    pthread_t threads[8];
    signal(SIGALRM, tick);
    setitimer(ITIMER_REAL, &(struct itimerval){period, period}, NULL);
    for (int nth = 0; nth < others; nth++) pthread_create(&threads[nth], NULL, work, NULL);
    work(NULL);
    while (others--) pthread_join(threads[others], NULL);
}
