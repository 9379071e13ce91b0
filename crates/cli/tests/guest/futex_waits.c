// Futexes, raw and under pthreads.
#include "check.h"
#include <linux/futex.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/mman.h>

#define futex(...) syscall(SYS_futex, __VA_ARGS__)

static int word, other;

static void refusals_and_deadlines(void) {
    FAILS(futex(&word, FUTEX_WAIT, 1, 0), EAGAIN);
    FAILS(futex((char *)&word + 1, FUTEX_WAIT, 0, 0), EINVAL);
    FAILS(futex(0, FUTEX_WAIT, 0, 0), EFAULT);
    FAILS(futex(&word, FUTEX_WAIT, 0, &(struct timespec){0, SECOND}), EINVAL);
    FAILS(futex(&word, FUTEX_WAIT_BITSET, 0, 0, 0, 0), EINVAL);
    FAILS(futex(&word, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 0, &(struct timespec){1, 0}, 0, -1), ETIMEDOUT);
    for (int real = 0; real < 2; real++) {
        clockid_t clock = real ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        long long due = now_ns(clock) + 20 * MS;
        struct timespec deadline = timespec_of(due);
        FAILS(futex(&word, FUTEX_WAIT_BITSET | (real ? FUTEX_CLOCK_REALTIME : 0), 0, &deadline, 0, -1), ETIMEDOUT);
        CHECK(now_ns(clock) >= due && now_ns(clock) < due + 20 * SECOND);
    }
}

static void *wait_for_bits(void *bits) { return (void *)OK(futex(&word, FUTEX_WAIT_BITSET, 0, 0, 0, bits)); }

static void bitsets_requeue_and_wake_op(void) {
    pthread_t threads[4];
    for (long i = 0; i < 4; i++) pthread_create(threads + i, 0, wait_for_bits, (void *)(1L << i));
    FAILS(futex(&word, FUTEX_CMP_REQUEUE, 0, 4, &other, 1), EAGAIN);
    for (int moved = 0; moved < 4; sleep_ms(1)) moved += OK(futex(&word, FUTEX_CMP_REQUEUE, 0, 4, &other, 0));
    EQ(futex(&word, FUTEX_WAKE, 4), 0);
    EQ(futex(&other, FUTEX_WAKE_BITSET, 4, 0, 0, 4), 1);
    pthread_join(threads[2], 0);
    EQ(futex(&word, FUTEX_WAKE_OP, 1, 1, &other, FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_GT, 0)), 0);
    EQ(futex(&word, FUTEX_WAKE_OP, 1, 2, &other, FUTEX_OP(FUTEX_OP_XOR, 1, FUTEX_OP_CMP_EQ, 5)), 2);
    EQ(other, 4);
    EQ(futex(&other, FUTEX_WAKE, 9), 1);
}

static void shared_between_processes(void) {
    int file = OK(memfd_create("semaphores", 0));
    OK(ftruncate(file, 8192));
    sem_t *ours = (sem_t *)((char *)OK(mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) + 4096);
    sem_init(ours, 1, 0);
    sem_init(ours + 1, 1, 0);
    pid_t child = CHILD({
        sem_t *theirs = OK(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 4096));
        for (int i = 0; i < 100; i++) OK(sem_wait(theirs)), sem_post(theirs + 1);
    });
    for (int i = 0; i < 100; i++) sem_post(ours), OK(sem_wait(ours + 1));
    EQ(wait_status(child), 0);
}

static pthread_mutex_t *new_mutex(int protocol) {
    pthread_mutex_t *mutex = OK(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setprotocol(&kind, protocol);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    EQ(pthread_mutex_init(mutex, &kind), 0);
    return mutex;
}

static long total;

static void *add(void *mutex) {
    for (int i = 0; i < 200; i++) {
        EQ(pthread_mutex_lock(mutex), 0);
        long before = total;
        if (i % 10 == 0) sched_yield();
        total = before + 1;
        EQ(pthread_mutex_unlock(mutex), 0);
    }
    return 0;
}

static void mutexes_exclude_and_outlive_their_owner(void) {
    for (int protocol = PTHREAD_PRIO_NONE; protocol <= PTHREAD_PRIO_INHERIT; protocol++) {
        pthread_mutex_t *mutex = new_mutex(protocol);
        pthread_t threads[5];
        total = 0;
        for (int i = 0; i < 5; i++) pthread_create(threads + i, 0, add, mutex);
        for (int i = 0; i < 5; i++) pthread_join(threads[i], 0);
        EQ(total, 1000);

        volatile int *held = (int *)(mutex + 1);
        pid_t child = CHILD(pthread_mutex_lock(mutex); *held = 1; while (*held) sleep_ms(1); sleep_ms(20); raise(SIGKILL));
        while (!*held) sleep_ms(1);
        struct timespec deadline = timespec_of(now_ns(CLOCK_REALTIME) + 5 * MS);
        EQ(pthread_mutex_timedlock(mutex, &deadline), ETIMEDOUT);
        *held = 0;
        EQ(pthread_mutex_lock(mutex), EOWNERDEAD);
        pthread_mutex_consistent(mutex);
        EQ(pthread_mutex_unlock(mutex), 0);
        wait_status(child);
    }
}

static void shrug(int signal) {}

static void a_signal_does_not_open_a_mutex(void) {
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = shrug}, NULL));
    for (int protocol = PTHREAD_PRIO_NONE; protocol <= PTHREAD_PRIO_INHERIT; protocol++) {
        pthread_mutex_t *mutex = new_mutex(protocol);
        pthread_t thread;
        total = 0;
        pthread_mutex_lock(mutex);
        pthread_create(&thread, 0, add, mutex);
        for (int i = 0; i < 5; i++) sleep_ms(2), pthread_kill(thread, SIGUSR1);
        EQ(total, 0);
        pthread_mutex_unlock(mutex);
        pthread_join(thread, 0);
    }
}

static void *raise_flag(void *flag) { return (void *)(long)(*(volatile int *)flag = 1); }

static void spinning_lets_others_run(void) {
    for (int yields = 0; yields < 2; yields++) {
        volatile int flag = 0;
        pthread_t thread;
        pthread_create(&thread, 0, raise_flag, (void *)&flag);
        while (!flag) if (yields) sched_yield();
        pthread_join(thread, 0);
    }
}

static void a_wait_for_any_word_names_the_one_that_was_woken(void) {
    uint32_t *words = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    struct futex_waitv list[] = {{0, (uintptr_t)&words[0], FUTEX_32}, {0, (uintptr_t)&words[1], FUTEX_32}};
    FAILS(syscall(SYS_futex_waitv, list, 2, 0, &(struct timespec){0, 1}, CLOCK_MONOTONIC), ETIMEDOUT);
    pid_t child = CHILD(EQ(syscall(SYS_futex_waitv, list, 2, 0, NULL, 0), 1));
    while (!OK(syscall(SYS_futex, &words[1], FUTEX_WAKE, 1))) sleep_ms(1);
    EQ(wait_status(child), 0);
    EQ(syscall(SYS_futex, &words[0], FUTEX_WAKE, 1), 0);
    words[1] = 1;
    FAILS(syscall(SYS_futex_waitv, list, 2, 0, NULL, 0), EAGAIN);
    OK(munmap(words, 4096));
    FAILS(syscall(SYS_futex, words, FUTEX_WAKE, 1), EFAULT);
}

// The low bits of `nth` say whether the thread holds a value in the x87 stack, and in the upper half of a YMM register.
static void *sleep_with_registers(void *nth) {
    long bits = (long)nth, mxcsr = 0x1f80 | bits >> 2 << 13;
    __builtin_ia32_ldmxcsr(mxcsr);
    for (long round = 1; round <= 40; round++) {
        long wanted = 100 * bits + round, x87 = 0, upper, number = SYS_futex, uses = round % 4 ? bits & 3 : 0;
        register struct timespec *timeout __asm__("r10") = &(struct timespec){0, 1000 * (1 + wanted % 7)};
        __asm__ volatile("vzeroupper; test $1, %[uses]; jz 1f; fildq %[wanted];"
                         "1: test $2, %[uses]; jz 2f; vbroadcastsd %[wanted], %%ymm7;"
                         "2: syscall; vextractf128 $1, %%ymm7, %%xmm7; vmovq %%xmm7, %[upper]; vzeroupper;"
                         "test $1, %[uses]; jz 3f; fistpq %[x87]; 3: fninit"
                         : "+a"(number), [upper] "=m"(upper), [x87] "+m"(x87)
                         : "D"(&(int){0}), "S"(FUTEX_WAIT), "d"(0), "r"(timeout), [uses] "b"(uses), [wanted] "m"(wanted)
                         : "rcx", "r11", "xmm7", "memory");
        EQ(x87, uses & 1 ? wanted : 0);
        EQ(upper, uses & 2 ? wanted : 0);
        EQ(__builtin_ia32_stmxcsr(), mxcsr);
    }
    return NULL;
}

static void each_sleeper_keeps_its_own_registers(void) {
    pthread_t threads[16];
    for (long nth = 0; nth < 16; nth++) EQ(pthread_create(&threads[nth], NULL, sleep_with_registers, (void *)nth), 0);
    for (int nth = 0; nth < 16; nth++) EQ(pthread_join(threads[nth], NULL), 0);
}

int main(void) {
    RUN(refusals_and_deadlines);
    RUN(bitsets_requeue_and_wake_op);
    RUN(shared_between_processes);
    RUN(mutexes_exclude_and_outlive_their_owner);
    RUN(a_signal_does_not_open_a_mutex);
    RUN(each_sleeper_keeps_its_own_registers);
    RUN(spinning_lets_others_run);
    RUN(a_wait_for_any_word_names_the_one_that_was_woken);
}
