// Threads and a process spin for a while. Once they sleep or are stopped, ten idle minutes follow.
#include "../guest/check.h"
#include <sched.h>

static volatile int turn;

static void *wait_for_turn(void *own) {
    while (turn != (long)own) sched_yield();
    turn++;
    pause();
    return 0;
}

int main(void) {
    pid_t child = CHILD(for (;;) {});
    pthread_t thread;
    for (long own = 7; own >= 0; own--) EQ(pthread_create(&thread, 0, wait_for_turn, (void *)own), 0);
    while (turn < 8) sched_yield();
    OK(kill(child, SIGSTOP));
    sleep_ms(600000);
    OK(kill(child, SIGTERM));
    OK(kill(child, SIGCONT));
    EQ(wait_status(child), SIGTERM);
}
