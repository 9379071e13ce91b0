// Times hand-offs, signals, threads and processes.
#include "../../crates/cli/tests/guest/check.h"
#include <semaphore.h>
#include <spawn.h>

#define BATCHES 15

static sem_t ping, pong;

static void *answer(void *unused) {
    for (;;) sem_wait(&ping), sem_post(&pong);
    return 0;
}

static void *end_at_once(void *unused) { return 0; }
static void take_signal(int signal) {}

static void futex_round_trip(void) { sem_post(&ping), sem_wait(&pong); }
static void signal_and_return(void) { raise(SIGUSR1); }
static void fork_and_wait(void) { wait_status(CHILD()); }
static void fork_exec_and_wait(void) { EQ(wait_status(CHILD(OK(execl("/bin/true", "true", NULL)))), 0); }

static void thread_and_join(void) {
    pthread_t thread;
    pthread_create(&thread, 0, end_at_once, 0);
    pthread_join(thread, 0);
}

static void spawn_and_wait(void) {
    pid_t child;
    EQ(posix_spawn(&child, "/bin/true", 0, 0, (char *[]){"true", 0}, environ), 0);
    wait_status(child);
}

static int ascending(const void *one, const void *other) { return *(long *)one - *(long *)other; }

static void report(const char *name, void (*work)(void), int count) {
    long each_ns[BATCHES];
    for (int batch = 0; batch < BATCHES; batch++) {
        long long start = now_ns(CLOCK_MONOTONIC);
        for (int i = 0; i < count; i++) work();
        each_ns[batch] = (now_ns(CLOCK_MONOTONIC) - start) / count;
    }
    qsort(each_ns, BATCHES, sizeof *each_ns, ascending);
    printf("%-20s median %8.2f us, best %8.2f us\n", name, each_ns[BATCHES / 2] / 1e3, each_ns[0] / 1e3);
}

#define REPORT(work, count) report(#work, work, count)

int main(void) {
    pthread_t thread;
    signal(SIGUSR1, take_signal);
    REPORT(fork_and_wait, 50);
    REPORT(fork_exec_and_wait, 50);
    REPORT(spawn_and_wait, 50);
    REPORT(signal_and_return, 5000);
    REPORT(thread_and_join, 1000);
    sem_init(&ping, 0, 0), sem_init(&pong, 0, 0);
    pthread_create(&thread, 0, answer, 0);
    REPORT(futex_round_trip, 5000);
}
