// Threads and processes that spin until another's store, in several ways. usage: hand_overs ROUNDS WORK [WAY]
// For each way it prints the nanoseconds of a round, and those of the work in a round that cannot overlap.
#include "../guest/check.h"
#include <immintrin.h>
#include <stdatomic.h>
#include <sys/mman.h>

#define NOW now_ns(CLOCK_MONOTONIC)
#define TIMES(count) for (long round = 0; round < (count); round++)
#define SLOTS 4

static struct {
    atomic_long turn, arrived, ticket, head, tail;
    atomic_int lock;
    long slots[SLOTS], spins;
} *shared;
static long rounds, work_rounds;

static void work(void) {
    unsigned long value = 1;
    TIMES(work_rounds) asm volatile("imul %0, %0" : "+r"(value));
}

#define TAKE_TURNS(wait) TIMES(rounds) { \
    while (shared->turn % 2 != me) wait; \
    work(), shared->turn++; }

static void bare(long me) { TAKE_TURNS(); }
static void pausing(long me) { TAKE_TURNS(_mm_pause()); }

static void backing_off(long me) { TAKE_TURNS(for (int nth = 0; nth < 64; nth++) _mm_pause()); }

static void backing_far_off(long me) { TAKE_TURNS(for (int nth = 0; nth < 1000; nth++) _mm_pause()); }

static void counting(long me) {
    long spins = 0;
    TAKE_TURNS(if (++spins % 50000000 == 0) CHECK(NOW));
}

static void counting_in_memory(long me) {
    volatile long spins = 0;
    TAKE_TURNS(spins++);
}

// It holds the lock across a call, so that the other finds it taken.
static void lock(long me) {
    TIMES(rounds) {
        while (atomic_exchange(&shared->lock, 1)) _mm_pause();
        work(), getppid();
        shared->lock = 0;
        getppid();
    }
}

static void tickets(long me) {
    TIMES(rounds) {
        for (long mine = shared->ticket++; shared->turn != mine;) _mm_pause();
        work(), getppid(), shared->turn++;
    }
}

static void barrier(long me) {
    TIMES(rounds) {
        work(), shared->arrived++;
        while (shared->arrived < 2 * (round + 1)) _mm_pause();
    }
}

static void queue(long me) {
    TIMES(rounds) {
        if (me) {
            while (shared->head - shared->tail == SLOTS) _mm_pause();
            shared->slots[round % SLOTS] = round, shared->head++;
        } else {
            while (shared->head == shared->tail) _mm_pause();
            work();
            EQ(shared->slots[round % SLOTS], round);
            shared->tail++;
        }
    }
}

// Its state repeats only once it has been round all the slots.
static void polling(long me) {
    volatile long *slots = shared->slots;
    TIMES(rounds) {
        long mine = 2 * round + me;
        for (long nth = 0; slots[nth] != mine; nth = (nth + 1) % SLOTS) asm("" : "+r"(nth));
        work(), slots[round % SLOTS] = mine + 1;
    }
}

static const struct Way {
    const char *name;
    void (*run)(long);
    // How many pieces of work in a round cannot overlap, and whether the second thread is another process's.
    int in_series, is_apart;
} WAYS[] = {
    {"bare", bare, 2},       {"pausing", pausing, 2}, {"counting", counting, 2}, {"counting_in_memory", counting_in_memory, 2},
    {"lock", lock, 2},       {"tickets", tickets, 2}, {"barrier", barrier, 1},   {"queue", queue, 1},
    {"polling", polling, 2}, {"processes", bare, 2, 1}, {"backing_off", backing_off, 2},
    {"backing_far_off", backing_far_off, 2},
};

static void *run_second(void *way) { return ((struct Way *)way)->run(1), way; }

static long long round_ns(const struct Way *way) {
    pthread_t thread;
    memset(shared, 0, sizeof *shared);
    long long began_ns = NOW;
    pid_t child = way->is_apart ? CHILD(way->run(1)) : 0;
    if (!child) EQ(pthread_create(&thread, 0, run_second, (void *)way), 0);
    way->run(0);
    EQ(child ? wait_status(child) : pthread_join(thread, 0), 0);
    return (NOW - began_ns) / rounds;
}

int main(int count, char **arguments) {
    rounds = atol(arguments[1]), work_rounds = atol(arguments[2]);
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (const struct Way *way = WAYS; way < WAYS + sizeof WAYS / sizeof *WAYS; way++) {
        if (count > 3 && strcmp(arguments[3], way->name)) continue;
        long long began_ns = NOW;
        TIMES(20) work();
        long long work_ns = (getppid(), NOW - began_ns) / 20 * way->in_series;
        printf("%s %lld %lld\n", way->name, round_ns(way), work_ns), fflush(stdout);
    }
}
