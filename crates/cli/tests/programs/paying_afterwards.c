// What could go wrong because code runs first and pays afterwards. usage: paying_afterwards NAME
// Work is timed against the quickest of several tries, and each bound lies far from both the right and the wrong figure.
#include "../guest/check.h"
#include <linux/futex.h>
#include <semaphore.h>
#include <stdnoreturn.h>
#include <sys/time.h>
#include <ucontext.h>

#define NOW now_ns(CLOCK_MONOTONIC)
#define TIMES(count) for (long round = 0; round < (count); round++)
#define TOOK(...) ({ long long began_ = NOW; __VA_ARGS__; NOW - began_; })
#define QUICKEST(count, ...) ({ long long best_ = INT64_MAX; \
    TIMES(count) { long long took_ = TOOK(__VA_ARGS__); if (took_ < best_) best_ = took_; } best_; })
#define AT_LEAST(actual, least) ({ long long is_ = (actual), least_ = (least); \
    if (is_ < least_) FAIL("%s is %lld, under %lld", #actual, is_, least_); })

static long steps_per_ms = 5000000;

// Each step waits for the last, so a busy sibling core slows it little.
static void compute_us(long us) {
    unsigned long value = 1, steps = steps_per_ms * us / 1000;
    TIMES(steps) asm volatile("imul %0, %0" : "+r"(value));
}

static pthread_t start(void *body(void *)) {
    pthread_t thread;
    EQ(pthread_create(&thread, NULL, body, NULL), 0);
    return thread;
}

static void run_threads(int count, void *body(void *)) {
    pthread_t threads[count];
    TIMES(count) threads[round] = start(body);
    TIMES(count) EQ(pthread_join(threads[round], NULL), 0);
}

static void ring_every_us(long us, void handler(int, siginfo_t *, void *)) {
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL));
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, us}, {0, us}}, NULL));
}

static void *poll_and_work(void *unused) {
    TIMES(50) sleep_ms(1), compute_us(80);
    return NULL;
}

static void work_after_timers_overloads_a_cpu(void) {
    AT_LEAST(TOOK(run_threads(100, poll_and_work)), 200 * MS);
    AT_LEAST(TOOK(TIMES(100) CHILD(poll_and_work(NULL)); while (wait(NULL) > 0) {}), 200 * MS);
}

static volatile int is_over;
static void ignore(int signal, siginfo_t *info, void *context) {}
static noreturn void *wait_for_ever(void *unused) { for (;;) pause(); }
static void work_and_poll(void) {
    unsigned long value = 1, steps = 40 * steps_per_ms;
    for (long step = 0; step < steps && !is_over; step++) asm volatile("imul %0, %0" : "+r"(value));
}

static void signals_let_off_no_work_that_polls(void) {
    start(wait_for_ever);
    ring_every_us(250, ignore);
    AT_LEAST(TOOK(work_and_poll()), 16 * MS);
}

static sem_t go, ended;
static char *heap;
static noreturn void *beat(void *unused) { for (;;) sleep_ms(1); }
static noreturn void *touch_and_work(void *unused) {
    for (;;) {
        sem_wait(&go);
        TIMES(100000) ((volatile char *)heap)[round * 4096]++;
        compute_us(100000), is_over = 1, sem_post(&ended);
    }
}

static void a_large_heap_beats_no_time_out(void) {
    int early = 0;
    heap = memset(malloc(100000 * 4096), 1, 100000 * 4096);
    start(beat), start(touch_and_work);
    TIMES(10) {
        is_over = 0;
        early += TOOK(sem_post(&go), sleep_ms(20)) < 30 * MS && is_over;
        sem_wait(&ended);
    }
    EQ(early, 0);
}

static long task_us;
static noreturn void *do_tasks(void *unused) {
    for (;;) sem_wait(&go), usleep(100), compute_us(task_us), is_over = 1, sem_post(&ended);
}

static void a_short_task_beats_no_time_out(void) {
    int early = 0;
    start(do_tasks);
    TIMES(20) {
        is_over = 0, task_us = round % 2 ? 1500 : 3000;
        sem_post(&go), usleep(400);
        early += is_over;
        sem_wait(&ended);
    }
    AT_LEAST(2, early);
}

static void a_lifted_throttle_slows_nothing(void) {
    struct timespec at = timespec_of(1900 * MS);
    EQ(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL), 0);
    TIMES(5) compute_us(4000), (void)NOW;
    AT_LEAST(2400 * MS, NOW);
}

// Built with `-fexceptions`, a cancelled thread's clean-ups need a table for each frame.
static int zeroes, unwound;
static void count_unwound(int *unused) { unwound++; }
static void *read_for_ever(void *unused) {
    int guard __attribute__((cleanup(count_unwound)));
    for (char byte; read(zeroes, &byte, 1) == 1;) {}
    return NULL;
}

static void cancelled_threads_are_unwound(void) {
    zeroes = OK(open("/dev/zero", O_RDONLY));
    TIMES(2000) {
        pthread_t thread = start(read_for_ever);
        usleep(30 + round % 50), pthread_cancel(thread), pthread_join(thread, NULL);
    }
    EQ(unwound, 2000);
}

static volatile unsigned long found_at, rings;
static void note_instruction(int signal, siginfo_t *info, void *context) {
    found_at |= 1UL << ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] % 64;
    is_over = ++rings >= 100;
}

static void signals_find_a_loop_anywhere(void) {
    // Each loop has ten instructions, of which only one is long.
#define LOOP(first) ({ found_at = rings = is_over = 0; \
    asm volatile("1: " first "; .rept 7; nop; .endr; cmpl $0, %0; je 1b" : : "m"(is_over) : "rax"); __builtin_popcountl(found_at); })
    ring_every_us(5000, note_instruction);
    AT_LEAST(LOOP("nop"), 5);
    if (!getenv("ONLY_SPINS")) AT_LEAST(LOOP("inc %%rax"), 5);
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void *work_under_the_lock(void *unused) {
    TIMES(200) pthread_mutex_lock(&mutex), compute_us(200), pthread_mutex_unlock(&mutex), (void)NOW;
    return NULL;
}

static void work_under_one_lock_takes_turns(void) {
    AT_LEAST(TOOK(run_threads(4, work_under_the_lock)), 80 * MS);
}

static sem_t turn;
static void *work_under_the_semaphore(void *unused) {
    TIMES(200) sem_wait(&turn), compute_us(200), sem_post(&turn), (void)NOW;
    return NULL;
}

static void work_under_one_semaphore_takes_turns(void) {
    sem_init(&turn, 0, 1);
    AT_LEAST(TOOK(run_threads(4, work_under_the_semaphore)), 80 * MS);
}

static void *work_under_the_semaphore_and_wait(void *unused) {
    int never = 0;
    TIMES(400) {
        sem_wait(&turn), compute_us(60), sem_post(&turn);
        syscall(SYS_futex, &never, FUTEX_WAIT_PRIVATE, 0, &(struct timespec){0, 10000});
    }
    return NULL;
}

static void so_it_does_among_other_waits(void) {
    sem_init(&turn, 0, 1);
    AT_LEAST(TOOK(run_threads(4, work_under_the_semaphore_and_wait)), 48 * MS);
}

static pthread_spinlock_t spin;
static void *work_under_the_spin_lock(void *unused) {
    TIMES(100) pthread_spin_lock(&spin), compute_us(200), pthread_spin_unlock(&spin), (void)NOW;
    return NULL;
}

static void work_under_one_spin_lock_takes_turns(void) {
    pthread_spin_init(&spin, 0);
    AT_LEAST(TOOK(run_threads(4, work_under_the_spin_lock)), 50 * MS);
}

static _Atomic int next_ticket, served_ticket;
static void *work_in_short_turns(void *unused) {
    TIMES(200) {
        for (int ticket = next_ticket++; served_ticket != ticket;) __builtin_ia32_pause();
        compute_us(18), served_ticket++;
    }
    return NULL;
}

static void short_turns_take_their_sum(void) {
    // A thread's first spin may be charged for milliseconds, which would hide the rest.
    AT_LEAST(QUICKEST(4, run_threads(3, work_in_short_turns)), 3 * 200 * 18000 * 3 / 4);
}

static noreturn void *work_and_lock_briefly(void *unused) {
    while (!is_over) compute_us(100), pthread_mutex_lock(&mutex), (void)NOW, pthread_mutex_unlock(&mutex);
    for (;;) compute_us(5), pthread_spin_lock(&spin), (void)NOW, pthread_spin_unlock(&spin);
}

static void a_lock_that_is_held_briefly_can_be_had(void) {
    pthread_spin_init(&spin, 0), start(work_and_lock_briefly);
    AT_LEAST(4 * SECOND, TOOK(TIMES(20) { sleep_ms(1); while (pthread_mutex_trylock(&mutex)) usleep(100); pthread_mutex_unlock(&mutex); }));
    is_over = 1;
    if (sysconf(_SC_NPROCESSORS_ONLN) > 1)
        AT_LEAST(4 * SECOND, TOOK(TIMES(20) sleep_ms(1), pthread_spin_lock(&spin), pthread_spin_unlock(&spin)));
}

int main(int count, char **arguments) {
    steps_per_ms = steps_per_ms * MS / QUICKEST(10, compute_us(1000));
#define OFFER(check) if (!strcmp(arguments[1], #check)) return check(), 0
    OFFER(work_after_timers_overloads_a_cpu);
    OFFER(signals_let_off_no_work_that_polls);
    OFFER(a_large_heap_beats_no_time_out);
    OFFER(a_short_task_beats_no_time_out);
    OFFER(a_lifted_throttle_slows_nothing);
    OFFER(cancelled_threads_are_unwound);
    OFFER(signals_find_a_loop_anywhere);
    OFFER(work_under_one_lock_takes_turns);
    OFFER(work_under_one_semaphore_takes_turns);
    OFFER(so_it_does_among_other_waits);
    OFFER(work_under_one_spin_lock_takes_turns);
    OFFER(short_turns_take_their_sum);
    OFFER(a_lock_that_is_held_briefly_can_be_had);
    return 2;
}
