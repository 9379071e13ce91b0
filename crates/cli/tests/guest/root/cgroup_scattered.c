// Shared memory that is used in more separate places than a host has mappings for. Each page counts once, for as long as it lasts.
//
// With the argument `overfills`, it also times the stores, and a worker then passes its group's limit. With a second, the command itself does.
#include "cgroups.h"
#include <sys/mman.h>
#include <sys/resource.h>

#define PAGE 4096L
#define MIB (1L << 20)
#define PLACES 14000L
#define BYTES (PLACES * 4 * PAGE)
#define NEAR(found, pages) CHECK(labs((found) - (pages) * PAGE) < 3 * MIB)

static char *pool;

static void scatter(long first) {
    for (long at = first * PAGE; at < BYTES; at += 4 * PAGE) ((volatile char *)pool)[at] = 1;
}

static long current(void) { return atol(get("pool/memory.current")); }

static void in_worker(void work(void)) { EQ(wait_status(CHILD_IN("pool", work())), 0); }

static void looks(void) {
    scatter(0);
    NEAR(current(), PLACES);
    NEAR(field("/proc/self/status", "RssShmem:") * 1024, PLACES);
}

// The best of many rounds, since a host's noise only adds. A fault at each store would take several times as long as this allows.
static void is_quick(void) {
    long best_ns = 1L << 62;
    for (int round = 0; round < 8; round++) {
        long began_ns = now_ns(CLOCK_MONOTONIC);
        scatter(0);
        long took_ns = now_ns(CLOCK_MONOTONIC) - began_ns;
        if (took_ns < best_ns) best_ns = took_ns;
    }
    CHECK(best_ns < PLACES * 300);
}

static void exits(void) { scatter(0), scatter(1); }
static void unmaps(void) { scatter(2), OK(munmap(pool, BYTES)); }

int main(int count, char **arguments) {
    start_in_root();
    OK(mkdir("pool", 0755)), PUT("pool/memory.max", "200M");
    pool = OK(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    if (count > 2) join("pool"), PUT("pool/memory.max", "64M"), exits();
    in_worker(looks);
    in_worker(exits);
    NEAR(current(), 2 * PLACES);
    in_worker(unmaps);
    NEAR(current(), 3 * PLACES);
    if (count > 1) in_worker(is_quick), EQ(wait_status(CHILD_IN("pool", scatter(3))), SIGKILL);
    OK(madvise(pool, BYTES, MADV_REMOVE));
    NEAR(current(), 0);
    in_worker(looks);
}
