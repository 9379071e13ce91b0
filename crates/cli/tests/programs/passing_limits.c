// A control group's limits on memory hold nobody up once their cause has gone.
#include "../guest/root/cgroups.h"
#include <sys/mman.h>

#define MIB (1 << 20)

static void take_mib(int mib) {
    volatile char *memory = OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int at = 0; at < mib * MIB; at += 4096) memory[at] = 1;
}

static void a_lowered_high_delays_nobody_for_what_was_held(void) {
    OK(mkdir("lowered", 0755));
    join("lowered");
    take_mib(32);
    long long start_ns = now_ns(CLOCK_MONOTONIC);
    PUT("lowered/memory.high", "1M");
    CHECK(now_ns(CLOCK_MONOTONIC) - start_ns < 60000 * MS);
}

static void a_delay_ends_once_high_is_lifted(void) {
    OK(mkdir("lifted", 0755));
    PUT("lifted/memory.high", "4M");
    // One call takes all the pages, so there is one delay, of minutes.
    pid_t hog = CHILD_IN("lifted", fallocate(OK(memfd_create("", 0)), 0, 0, 64 * MIB));
    sleep(60);
    EQ(waitpid(hog, NULL, WNOHANG), 0);
    PUT("lifted/memory.high", "max");
    sleep(60);
    EQ(waitpid(hog, NULL, WNOHANG), hog);
}

static void a_killed_fallocate_gives_back_what_it_took(void) {
    OK(mkdir("full", 0755));
    PUT("full/memory.max", "32M");
    int file = OK(memfd_create("", 0));
    pid_t bystander = CHILD_IN("full", pause());
    EQ(wait_status(CHILD_IN("full", take_mib(8); OK(fallocate(file, 0, MIB, MIB)); fallocate(file, 0, 0, 64 * MIB))), SIGKILL);
    struct stat status;
    OK(fstat(file, &status));
    EQ(status.st_size, 2 * MIB);
    EQ(status.st_blocks * 512, MIB);
    EQ(wait_status(CHILD_IN("full", take_mib(8))), 0);
    EQ(field("full/memory.events", "oom_kill"), 1);
    end(bystander);
}

int main(void) {
    start_in_root();
    RUN_APART(a_lowered_high_delays_nobody_for_what_was_held);
    RUN(a_delay_ends_once_high_is_lifted);
    RUN(a_killed_fallocate_gives_back_what_it_took);
}
