// For a member with three CPUs. Threads and processes compute side by side, within their affinities and control groups.
// It prints the order in which threads got a lock, which a seed must name with free computing.
#include "../guest/check.h"
#include <sched.h>
#include <sys/stat.h>

#define TIMES(count) for (long round = 0; round < (count); round++)

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void *job(void *name) {
    unsigned long value = 1;
    TIMES(200) {
        TIMES(200000) asm volatile("imul %0, %0" : "+r"(value));
        TIMES(200) getppid();
        pthread_mutex_lock(&lock), putchar((long)name), pthread_mutex_unlock(&lock);
    }
    return 0;
}

// How many CPUs this many threads keep busy, to the nearest one.
static long long cpus_used(int count) {
    pthread_t threads[count];
    long long began_ns = now_ns(CLOCK_MONOTONIC), used_ns = now_ns(CLOCK_PROCESS_CPUTIME_ID);
    TIMES(count) EQ(pthread_create(threads + round, 0, job, (void *)('a' + round)), 0);
    TIMES(count) EQ(pthread_join(threads[round], 0), 0);
    return (2 * (now_ns(CLOCK_PROCESS_CPUTIME_ID) - used_ns) / (now_ns(CLOCK_MONOTONIC) - began_ns) + 1) / 2;
}

static int set_affinity(unsigned long mask) { return sched_setaffinity(0, sizeof mask, (cpu_set_t *)&mask); }

static void put(const char *path, const char *text) { OK(write(OK(open(path, O_WRONLY)), text, strlen(text))); }

int main(void) {
    EQ(sysconf(_SC_NPROCESSORS_ONLN), 3);
    EQ(cpus_used(1), 1);
    EQ(cpus_used(2), 2);
    EQ(cpus_used(9), 3);
    FAILS(set_affinity(1 << 3), EINVAL);
    TIMES(3) {
        OK(set_affinity(1 << round));
        EQ(sched_getcpu(), round);
    }
    EQ(cpus_used(3), 1);
    OK(set_affinity(~0ul));
    put("/sys/fs/cgroup/cgroup.subtree_control", "+cpuset");
    OK(mkdir("/sys/fs/cgroup/two", 0755));
    put("/sys/fs/cgroup/two/cpuset.cpus", "0,2"), put("/sys/fs/cgroup/two/cgroup.procs", "0");
    FAILS(set_affinity(1 << 1), EINVAL);
    EQ(cpus_used(6), 2);
}
