/* usage: job ROUNDS REPEATS NAPS. It prints the median time of a job of that many rounds, in nanoseconds.
 * With NAPS above 1 it is calm for that long before each job, which then ends in a write. job.go, Job.java and job.py do the same. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

static int rising(const void *a, const void *b) { return (*(const long *)a > *(const long *)b) - (*(const long *)a < *(const long *)b); }

int main(int argc, char **argv) {
    long rounds = atol(argv[1]), repeats = atol(argv[2]), naps = atol(argv[3]), took_ns[repeats];
    static volatile unsigned long kept = 1;
    for (long repeat = 0; repeat < repeats; repeat++) {
        for (long nap = 0; nap < naps; nap++) usleep(1000);
        long began_ns = now_ns();
        unsigned long value = kept;
        for (long round = 0; round < rounds; round++) value = value * 6364136223846793005UL + (value >> 29);
        kept = value;
        if (naps > 1 && write(1, "\n", 1) < 0) return 1;
        took_ns[repeat] = now_ns() - began_ns;
    }
    qsort(took_ns, repeats, sizeof *took_ns, rising);
    printf("%ld\n", took_ns[repeats / 2]);
}
