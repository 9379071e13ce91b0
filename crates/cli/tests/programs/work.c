// Does each kind of work that its arguments name, and prints how long it took by the clock and by the CPU clock, in nanoseconds.
#include "../guest/check.h"
#include <sys/time.h>
#include <sys/random.h>
#include <sys/resource.h>

#define TIMES(count) for (long round = 0; round < (count); round++)

// Each step waits for the last, so a busy sibling core slows it little.
static void compute(long steps) {
    unsigned long value = 1;
    TIMES(steps) asm volatile("imul %0, %0" : "+r"(value));
}

// What the steps of a burst take at the speed of their quickest thousandth, in which nothing got in their way.
static long long undisturbed_ns(void) {
    long long least_ns = SECOND;
    TIMES(1000) {
        long long began_ns = now_ns(CLOCK_MONOTONIC);
        compute(100000);
        long long took_ns = now_ns(CLOCK_MONOTONIC) - began_ns;
        if (took_ns < least_ns) least_ns = took_ns;
    }
    return 1000 * least_ns;
}

static long long work(const char *kind) {
    if (!strcmp(kind, "undisturbed")) return undisturbed_ns();
    static char buffer[16 << 20];
    long long began_ns = now_ns(CLOCK_MONOTONIC), slept_ms = 0;
    if (!strcmp(kind, "burst")) compute(100000000);
    if (!strcmp(kind, "bursts")) TIMES(1000) compute(100000), getppid();
    if (!strcmp(kind, "children")) TIMES(4) wait_status(CHILD(compute(25000000)));
    if (!strcmp(kind, "requests")) TIMES(20) compute(5000000), sleep_ms(10), slept_ms += 10;
    if (!strcmp(kind, "long-call")) TIMES(4) OK(getrandom(buffer, sizeof buffer, 0));
    if (!strcmp(kind, "calls")) TIMES(100000) OK(close(OK(open("/usr/bin/env", O_RDONLY))));
    return now_ns(CLOCK_MONOTONIC) - began_ns - slept_ms * MS;
}

static long long cpu_ns(void) {
    struct rusage children;
    OK(getrusage(RUSAGE_CHILDREN, &children));
    struct timeval sum;
    timeradd(&children.ru_utime, &children.ru_stime, &sum);
    return now_ns(CLOCK_PROCESS_CPUTIME_ID) + sum.tv_sec * SECOND + sum.tv_usec * 1000;
}

int main(int count, char **kinds) {
    while (*++kinds) {
        sleep_ms(20);
        long long began_ns = cpu_ns(), took_ns = work(*kinds);
        printf("%s %lld %lld\n", *kinds, took_ns, cpu_ns() - began_ns);
    }
}
