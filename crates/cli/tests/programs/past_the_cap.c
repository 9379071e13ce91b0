// Ways to pass a member's `memory` of 8 MiB. The first argument names one.
#include "../guest/check.h"
#include <sys/mman.h>

#define MIB (1L << 20)

static volatile long has_rung, sum;

static void ring(int signal) { has_rung = 1; }

static char *map(long mib, int sharing) {
    return OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
}

// A worker overfills a pool. Its parent only maps that, and goes on to a computation that is preempted.
static void spares_the_parent(int is_one_call) {
    char *pool = map(400, MAP_SHARED);
    EQ(wait_status(CHILD(if (is_one_call) read(open("/dev/zero", O_RDONLY), pool, 400 * MIB); else memset(pool, 1, 400 * MIB))), SIGKILL);
    signal(SIGALRM, ring);
    for (ualarm(20000, 0); !has_rung;) sum = sum * 3 % 7;
    for (int round = 0; round < 10; round++) sleep(1);
    OK(munmap(pool, 400 * MIB));
}

int main(int count, char **arguments) {
#define IS(name) !strcmp(arguments[1], name)
    if (IS("pools")) return spares_the_parent(0), spares_the_parent(1), 0;
    if (IS("endless")) for (volatile char *next = map(1 << 16, MAP_PRIVATE);; next += 4096) *next = 1;
    char *heap = memset(map(9, MAP_PRIVATE), 1, 9 * MIB);
    if (IS("idles")) pause();
    if (IS("unmaps")) munmap(heap, 9 * MIB);
    if (IS("speaks")) write(1, "survived", 8);
    while (IS("watches_the_clock")) now_ns(CLOCK_MONOTONIC);
}
