// Reading the clocks, and timerfds. With an argument, the sleeps between readings last that many seconds.
#include "cycles.h"
#include <poll.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/timex.h>
#include <x86intrin.h>

static long long pause_ms = 20;

static long long raw_ns(clockid_t clock) {
    struct timespec now;
    OK(syscall(SYS_clock_gettime, clock, &now));
    return now.tv_sec * SECOND + now.tv_nsec;
}

static void every_way_of_reading_agrees(void) {
    clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_TAI, CLOCK_MONOTONIC_RAW,
                          CLOCK_REALTIME_COARSE, CLOCK_MONOTONIC_COARSE};
    long long before[7], cpu = now_ns(CLOCK_PROCESS_CPUTIME_ID);
    for (int i = 0; i < 7; i++) before[i] = now_ns(clocks[i]);
    sleep_ms(pause_ms + 20);
    CHECK(now_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu < SECOND);
    for (int i = 0; i < 7; i++) {
        long long first = now_ns(clocks[i]), raw = raw_ns(clocks[i]);
        CHECK(first - before[i] >= pause_ms * MS && first <= raw && raw <= now_ns(clocks[i]));
        OK(clock_getres(clocks[i], NULL));
    }
    struct timeval by_vdso, by_call;
    struct timex state = {0};
    long long first = now_ns(CLOCK_REALTIME_COARSE), seconds = time(NULL);
    OK(gettimeofday(&by_vdso, NULL)), OK(syscall(SYS_gettimeofday, &by_call, NULL)), OK(adjtimex(&state));
    CHECK(first / SECOND <= seconds && seconds <= by_vdso.tv_sec && timercmp(&by_vdso, &by_call, <=));
    CHECK(by_call.tv_sec <= state.time.tv_sec && state.time.tv_sec <= now_ns(CLOCK_REALTIME) / SECOND);
    CHECK(now_ns(CLOCK_MONOTONIC) < first / 10);
    FAILS(clock_gettime(99, &(struct timespec){0}), EINVAL);
    FAILS(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, 8), EFAULT);
}

static _Atomic long long latest;
static atomic_int stop;

static void *read_until_stopped(void *way) {
    for (unsigned i = 1; !stop; i++) {
        long long seen = latest, now = way ? raw_ns(CLOCK_MONOTONIC) : now_ns(CLOCK_MONOTONIC);
        CHECK(now >= seen);
        latest = now;
        if (i % 500 == 0) sleep_ms(pause_ms / 20);
    }
    return NULL;
}

static void no_reading_is_below_an_earlier_one(void) {
    pthread_t threads[4];
    for (long i = 0; i < 4; i++) EQ(pthread_create(&threads[i], NULL, read_until_stopped, (void *)(i % 2)), 0);
    sleep_ms(5 * pause_ms);
    stop = 1;
    for (int i = 0; i < 4; i++) EQ(pthread_join(threads[i], NULL), 0);
}

static unsigned long long counter(void) { return __rdtsc(); }

static void cycles_pass_at_one_rate(void) { check_one_rate(counter, pause_ms); }

static void a_timerfd_counts_its_periods(void) {
    uint64_t count;
    struct itimerspec setting, old;
    int fd = OK(timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK));
    FAILS(read(fd, &count, 8), EAGAIN);
    // Ten and a half hours ago, and hourly since.
    setting = (struct itimerspec){{3600}, timespec_of(now_ns(CLOCK_REALTIME) - 37800 * SECOND)};
    OK(timerfd_settime(fd, TFD_TIMER_ABSTIME, &setting, NULL));
    EQ(poll(&(struct pollfd){fd, POLLIN}, 1, -1), 1);
    FAILS(read(fd, &count, 4), EINVAL);
    EQ(read(fd, &count, 8), 8);
    EQ(count, 11);
    FAILS(read(fd, &count, 8), EAGAIN);
    OK(timerfd_settime(fd, 0, &(struct itimerspec){{0}, {0, 1}}, &old));
    CHECK(old.it_interval.tv_sec == 3600 && old.it_value.tv_sec > 1700 && old.it_value.tv_sec < 1800);
    EQ(poll(&(struct pollfd){fd, POLLIN}, 1, -1), 1);
    OK(timerfd_gettime(fd, &old));
    CHECK(old.it_value.tv_sec == 0 && old.it_value.tv_nsec == 0);
    OK(timerfd_settime(fd, 0, &(struct itimerspec){0}, NULL));
    FAILS(read(fd, &count, 8), EAGAIN);
    FAILS(timerfd_settime(fd, 0, &(struct itimerspec){{0}, {0, SECOND}}, NULL), EINVAL);
    FAILS(timerfd_create(CLOCK_THREAD_CPUTIME_ID, 0), EINVAL);
    FAILS(timerfd_gettime(1, &old), EINVAL);
}

static void odd_sleeps(void) {
    FAILS(nanosleep(&(struct timespec){-1}, NULL), EINVAL);
    FAILS(nanosleep(&(struct timespec){0, SECOND}, NULL), EINVAL);
    OK(nanosleep(&(struct timespec){0}, NULL));
    EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){1}, NULL), 0);
    EQ(clock_nanosleep(CLOCK_MONOTONIC_RAW, 0, &(struct timespec){0}, NULL), ENOTSUP);
    EQ(clock_nanosleep(99, 0, &(struct timespec){0}, NULL), EINVAL);
}

static void *spin(void *yields) {
    while (!stop) if (yields) sched_yield();
    return NULL;
}

static void spinning_threads_let_timers_fire(void) {
    pthread_t threads[2];
    stop = 0;
    for (long i = 0; i < 2; i++) EQ(pthread_create(&threads[i], NULL, spin, (void *)i), 0);
    sleep_ms(10);
    long long cpu = now_ns(CLOCK_PROCESS_CPUTIME_ID);
    EQ(clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, 0, &(struct timespec){0, 5 * MS}, NULL), 0);
    CHECK(now_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu >= 5 * MS);
    stop = 1;
    for (int i = 0; i < 2; i++) EQ(pthread_join(threads[i], NULL), 0);
    sleep_ms(pause_ms);
}

int main(int argc, char **argv) {
    if (argc > 1) pause_ms = 1000 * atoll(argv[1]);
    RUN(every_way_of_reading_agrees);
    RUN(no_reading_is_below_an_earlier_one);
    RUN(cycles_pass_at_one_rate);
    RUN(a_timerfd_counts_its_periods);
    RUN(odd_sleeps);
    RUN(spinning_threads_let_timers_fire);
}
