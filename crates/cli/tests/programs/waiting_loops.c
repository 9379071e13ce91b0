// Loops with no calls that only another thread or a signal can end. It prints how far they got.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile long rounds, stop;

static void *count(void *unused) {
    while (!stop) rounds++;
    return unused;
}

static void finish(int signal) {
    printf("%ld rounds, and signal %d\n", rounds, signal);
    fflush(stdout);
    _exit(0);
}

int main(void) {
    pthread_t counter;
    pthread_create(&counter, NULL, count, NULL);
    usleep(30000);
    stop = 1;
    pthread_join(counter, NULL);
    signal(SIGALRM, finish);
    ualarm(30000, 0);
    for (;;) {}
}
