// A control group's limits on memory meet all growth, whatever came before it and whoever runs beside it.
#include "../guest/root/cgroups.h"
#include <sys/mman.h>

#define MIB (1 << 20)

static char *take_mib(int mib) {
    volatile char *memory = OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int at = 0; at < mib * MIB; at += 4096) memory[at] = 1;
    return (char *)memory;
}

static void each_growth_past_high_is_delayed(void) {
    OK(mkdir("again", 0755));
    PUT("again/memory.high", "64M");
    join("again");
    for (int round = 0; round < 3; round++) OK(munmap(take_mib(68), 68 * MIB));
    CHECK(field("again/memory.events", "high") >= 3);
}

static void grow_beside_a_waking_pool(const char *group) {
    int ready[2];
    OK(pipe(ready));
    char *pool = OK(mmap(NULL, 24 * MIB, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    CHILD(memset(pool, 1, 24 * MIB); OK(write(ready[1], "", 1)); for (;;) sleep_ms(1));
    EQ(read(ready[0], &(char){0}, 1), 1);
    PUT(format("%s/memory.max", group), "32M");
    memset(OK(mmap(NULL, 16 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), 1, 16 * MIB);
    sleep(1);
}

static void a_neighbours_death_excuses_no_private_growth(void) {
    for (char group[] = "0"; *group < '8'; ++*group) {
        OK(mkdir(group, 0755));
        EQ(wait_status(CHILD_IN(group, grow_beside_a_waking_pool(group))), SIGKILL);
        PUT(format("%s/cgroup.kill", group), "1");
    }
}

int main(void) {
    start_in_root();
    RUN_APART(each_growth_past_high_is_delayed);
    RUN(a_neighbours_death_excuses_no_private_growth);
}
