// For a cluster that is forked at 10 s. It prints the nanoseconds that a page of a job takes: before the fork, after it,
// and if the page is new then. usage: after_fork WORK. A job stores to each of its pages, with that much work between.
#include "../guest/check.h"

enum { JOBS = 15, PAGES = 1000, PAGE = 4096 };

typedef char Heap[JOBS][PAGES][PAGE];
static Heap old, new;

static int rising(const void *a, const void *b) { return *(const long long *)a - *(const long long *)b; }

static long long median_ns(Heap heap, long work) {
    long long took_ns[JOBS];
    for (int job = 0; job < JOBS; job++) {
        sleep_ms(10);
        long long began_ns = now_ns(CLOCK_MONOTONIC);
        for (int page = 0; page < PAGES; page++) {
            *(volatile char *)heap[job][page] = 2;
            for (unsigned long step = 0, value = 1; step < work; step++) asm volatile("imul %0, %0" : "+r"(value));
        }
        OK(write(2, "", 0));
        took_ns[job] = (now_ns(CLOCK_MONOTONIC) - began_ns) / PAGES;
    }
    qsort(took_ns, JOBS, sizeof *took_ns, rising);
    return took_ns[JOBS / 2];
}

int main(int count, char **arguments) {
    memset(old, 1, sizeof old);
    long long work = atol(arguments[1]), before_ns = median_ns(old, work);
    sleep_ms(20000);
    long long after_ns = median_ns(old, work);
    printf("%lld %lld %lld\n", before_ns, after_ns, median_ns(new, work));
}
