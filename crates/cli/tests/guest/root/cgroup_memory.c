// What a control group counts as its memory, and who is killed when that is too much.
#include "cgroups.h"
#include <sys/inotify.h>
#include <sys/mman.h>

#define MIB (1 << 20)
#define ABOUT(bytes, mib) ({ long long bytes_ = (bytes); \
    if (bytes_ < (mib) * MIB - MIB || bytes_ > (mib) * MIB + 2 * MIB) FAIL("%s is %lld, not %d MiB", #bytes, bytes_, mib); })

static int ready[2];

static char *fill(int mib, int sharing) {
    char *memory = OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0));
    OK(madvise(memory, mib * MIB, MADV_NOHUGEPAGE));
    for (int at = 0; at < mib * MIB; at += 4096) ((volatile char *)memory)[at] = 1;
    return memory;
}

static void make(const char *group, const char *max) {
    OK(mkdir(group, 0755));
    PUT(format("%s/memory.max", group), max);
}

// Starts a member that holds this much, with this adjustment of its score.
static pid_t holder(const char *group, int mib, int adjustment) {
    pid_t child = CHILD_IN(group, PUT("/proc/self/oom_score_adj", "%d", adjustment); fill(mib, MAP_PRIVATE); OK(write(ready[1], "", 1)); pause());
    EQ(read(ready[0], &(char){0}, 1), 1);
    return child;
}

static long long current(void) { return atoll(get("count/memory.current")); }

static void pages_are_counted_once(void) {
    make("count", "60M");
    join("count");
    OK(mmap(NULL, 1 << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    ABOUT(current(), 0);
    char *own = fill(24, MAP_PRIVATE), *shared = fill(8, MAP_SHARED);
    ABOUT(current(), 32);
    pid_t first = CHILD(pause()), second = CHILD(pause());
    ABOUT(current(), 32);
    end(first), end(second);
    OK(munmap(shared, 8 * MIB));
    ABOUT(field("count/memory.stat", "anon"), 24);
    OK(madvise(own, 24 * MIB, MADV_DONTNEED));
    ABOUT(current(), 0);
}

static void only_copies_add_to_what_relatives_share(void) {
    join("count");
    char *own = fill(16, MAP_PRIVATE), *shared = fill(8, MAP_SHARED);
    char *table = OK(mmap(NULL, 64 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int at = 0; at < 64 * MIB; at += 4096) EQ(((volatile char *)table)[at], 0);
    ABOUT(current(), 24);
    pid_t workers[2];
    for (int nth = 0; nth < 2; nth++) {
        workers[nth] = CHILD(
            for (int at = 0; at < 8 * MIB; at += 4096) ((volatile char *)own)[at] = 1;
            OK(mremap(own + 8 * MIB, 8 * MIB, 8 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, table + nth * MIB));
            OK(mprotect(shared + nth * 4096, 4096, PROT_READ)), OK(write(ready[1], "", 1)), pause());
        EQ(read(ready[0], &(char){0}, 1), 1);
    }
    ABOUT(current(), 40);
    end(workers[0]), end(workers[1]);
    ABOUT(current(), 24);
}

static void private_pages_count_whatever_their_mapping(void) {
    join("count");
    OK(mprotect(fill(8, MAP_PRIVATE), 8 * MIB, PROT_NONE));
    ABOUT(field("count/memory.stat", "anon"), 8);
    int fd = OK(memfd_create("", 0));
    OK(ftruncate(fd, 16 * MIB));
    volatile char *copy = OK(mmap(NULL, 16 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0));
    for (int at = 0; at < 16 * MIB; at += 4096) copy[at] = 1;
    ABOUT(field("count/memory.stat", "anon"), 24);
}

static void small_changes_add_up(void) {
    join("count");
    char *own = fill(32, MAP_PRIVATE);
    for (int mib = 32; mib > 0; mib--)
        for (int quarter = 0; quarter < 4; quarter++) {
            ABOUT(current(), mib);
            OK(madvise(own + mib * MIB - (quarter + 1) * MIB / 4, MIB / 4, MADV_DONTNEED));
        }
    for (int at = 0; at < 32 * MIB; at += MIB / 4) {
        memset(own + at, 1, MIB / 4);
        ABOUT(current() - at % MIB, at / MIB);
    }
    OK(mprotect(own, 32 * MIB, PROT_READ));
    ABOUT(current(), 32);
    OK(mprotect(own, 32 * MIB, PROT_READ | PROT_WRITE));
    ABOUT(current(), 32);
    OK(munmap(own, 32 * MIB));
}

static void files_in_memory_outlive_their_writer(void) {
    EQ(wait_status(CHILD_IN("count", OK(fallocate(OK(creat("/dev/shm/file", 0600)), 0, 0, 16 * MIB)))), 0);
    ABOUT(current(), 16);
    OK(unlink("/dev/shm/file"));
    ABOUT(current(), 0);
    EQ(wait_status(CHILD_IN("count", int fd = OK(memfd_create("", 0)); static char page[MIB]; for (int mib = 0; mib < 80; mib++) write(fd, page, MIB))), SIGKILL);
}

static void the_one_over_its_limit_dies_and_its_neighbour_lives(void) {
    OK(mkdir("node", 0755));
    PUT("node/cgroup.subtree_control", "+memory");
    make("node/greedy", "16M"), make("node/modest", "16M");
    int watcher = OK(inotify_init());
    OK(inotify_add_watch(watcher, "node/greedy/memory.events", IN_MODIFY));
    pid_t neighbour = holder("node/modest", 12, 0);
    // Even if it gives the memory back with its very next call.
    EQ(wait_status(CHILD_IN("node/greedy", munmap(fill(20, MAP_PRIVATE), 20 * MIB))), SIGKILL);
    CHECK(read(watcher, (char[256]){0}, 256) > 0);
    EQ(field("node/greedy/memory.events", "oom_kill"), 1), EQ(field("node/memory.events", "oom_kill"), 1);
    CHECK(field("node/greedy/memory.events", "oom") > 0 && field("node/greedy/memory.events", "max") > 0);
    EQ(field("node/modest/memory.events", "oom_kill"), 0);
    // Or makes no call at all.
    EQ(wait_status(CHILD_IN("node/greedy", fill(20, MAP_PRIVATE); for (;;);)), SIGKILL);
    EQ(waitpid(neighbour, NULL, WNOHANG), 0);
    PUT("node/memory.max", "8M");
    EQ(wait_status(neighbour), SIGKILL);
}

static void the_victim_is_the_largest_after_adjustment(void) {
    make("choice", "32M");
    pid_t large = holder("choice", 20, 0), small = holder("choice", 16, 0);
    EQ(wait_status(large), SIGKILL);
    pid_t willing = holder("choice", 1, 1000), exempt = holder("choice", 20, -1000);
    EQ(wait_status(willing), SIGKILL), EQ(wait_status(small), SIGKILL);
    READS(format("/proc/%d/oom_score", exempt), "0\n");
    PUT("choice/memory.oom.group", "1");
    pid_t bystander = holder("choice", 1, 0);
    EQ(wait_status(CHILD_IN("choice", fill(16, MAP_PRIVATE))), SIGKILL);
    EQ(wait_status(bystander), SIGKILL);
    EQ(field("choice/memory.events", "oom_group_kill"), 1);
    EQ(waitpid(exempt, NULL, WNOHANG), 0);
    end(exempt);
}

static void a_memory_file_counts_for_the_one_that_fills_it(void) {
    make("mapped", "32M");
    pid_t bystander = holder("mapped", 8, 0);
    EQ(wait_status(CHILD_IN("mapped",
        int fd = OK(memfd_create("", 0)); OK(ftruncate(fd, 28 * MIB));
        memset(OK(mmap(NULL, 28 * MIB, PROT_WRITE, MAP_SHARED, fd, 0)), 1, 28 * MIB), getppid())), SIGKILL);
    EQ(waitpid(bystander, NULL, WNOHANG), 0);
    end(bystander);
}

static void one_that_only_maps_shared_memory_outlives_the_one_that_fills_it(void) {
    make("pool", "32M");
    join("pool");
    char *pool = OK(mmap(NULL, 48 * MIB, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    EQ(wait_status(CHILD(fill(1, MAP_PRIVATE); read(OK(open("/dev/zero", O_RDONLY)), pool, 48 * MIB), getppid())), SIGKILL);
    OK(munmap(pool, 48 * MIB));
}

static void take_too_much_beside_a_pool(void) {
    char *pool = OK(mmap(NULL, 24 * MIB, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    CHILD(memset(pool, 1, 24 * MIB); OK(write(ready[1], "", 1)); pause());
    EQ(read(ready[0], &(char){0}, 1), 1);
    mmap(NULL, 16 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), getppid();
}

static void but_not_if_it_grows_past_the_limit_itself(void) {
    make("beside", "32M");
    EQ(wait_status(CHILD_IN("beside", take_too_much_beside_a_pool())), SIGKILL);
}

static void take_too_much_beside_a_busy_pool(void) {
    char *pool = OK(mmap(NULL, 24 * MIB, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    CHILD(memset(pool, 1, 24 * MIB); OK(write(ready[1], "", 1)); for (;;) sched_yield());
    EQ(read(ready[0], &(char){0}, 1), 1);
    mmap(NULL, 16 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), sched_yield();
}

static void poll_a_worker_that_overfills_a_pool(void) {
    char *pool = OK(mmap(NULL, 48 * MIB, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pid_t worker = CHILD(fill(1, MAP_PRIVATE); read(OK(open("/dev/zero", O_RDONLY)), pool, 48 * MIB), sched_yield());
    int status;
    while (!OK(waitpid(worker, &status, WNOHANG))) sched_yield();
    EQ(status, SIGKILL);
}

static void whoever_makes_the_next_call(void) {
    make("busy", "32M"), make("polled", "32M");
    EQ(wait_status(CHILD_IN("busy", take_too_much_beside_a_busy_pool())), SIGKILL);
    EQ(wait_status(CHILD_IN("polled", poll_a_worker_that_overfills_a_pool())), 0);
}

static void adjustments(void) {
    const char *path = "/proc/self/oom_score_adj";
    EQ(write(OK(open(path, O_WRONLY)), "-5", 3), 3);
    EQ(wait_status(CHILD(READS(path, "-5\n"))), 0);
    FAILS(put(path, "1001"), EINVAL), FAILS(put(path, "x"), EINVAL);
    int fd = OK(open(path, O_WRONLY));
    OK(setuid(1000));
    OK(write(fd, "7", 1)), OK(write(fd, "-5", 2));
    FAILS(write(fd, "-6", 2), EACCES);
}

static void growth_past_high_is_slow(void) {
    make("slow", "max");
    PUT("slow/memory.high", "8M");
    long long start_ns = now_ns(CLOCK_MONOTONIC);
    EQ(wait_status(CHILD_IN("slow", fill(9, MAP_PRIVATE))), 0);
    CHECK(now_ns(CLOCK_MONOTONIC) - start_ns > 500 * MS);
    CHECK(field("slow/memory.events", "high") > 0);
}

static void pages_that_are_only_read_cost_nothing(void) {
    make("reader", "48M");
    EQ(wait_status(CHILD_IN("reader",
        volatile char *table = OK(mmap(NULL, 100 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        for (int at = 0; at < 100 * MIB; at += 4096) EQ(table[at], 0);
        CHECK(atoll(get("reader/memory.current")) < 24 * MIB);
        OK(write(ready[1], "", 1));
        for (int at = 0; at < 100 * MIB; at += 4096) table[at] = 0;
        sleep_ms(1))), SIGKILL);
    EQ(poll(&(struct pollfd){ready[0], POLLIN}, 1, 0), 1);
}

static void hold_mib(int mib) {
    volatile char *held = OK(mmap(NULL, mib << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int at = 0; at < mib << 20; at += 4096) held[at] = 1;
    EQ(wait_status(CHILD(if (mib > 16) hold_mib(16))), 0);
    OK(munmap((void *)held, mib << 20));
}

static long peak_in_16_mib(void) { return (atoll(get("peaks/memory.peak")) + (4 << 20)) >> 24; }

static void a_groups_peak_is_of_what_was_held_together(void) {
    OK(mkdir("peaks", 0755));
    for (int round = 0; round < 2; round++) EQ(wait_status(CHILD_IN("peaks", hold_mib(32))), 0);
    EQ(peak_in_16_mib(), 3);
    EQ(wait_status(CHILD_IN("peaks", int file = OK(memfd_create("", 0)); OK(fallocate(file, 0, 0, 80 << 20)); close(file); hold_mib(32))), 0);
    EQ(peak_in_16_mib(), 5);
    OK(rmdir("peaks"));
}

int main(void) {
    start_in_root();
    OK(pipe(ready));
    RUN_APART(pages_are_counted_once);
    RUN_APART(only_copies_add_to_what_relatives_share);
    RUN_APART(private_pages_count_whatever_their_mapping);
    RUN_APART(small_changes_add_up);
    RUN(files_in_memory_outlive_their_writer);
    RUN(the_one_over_its_limit_dies_and_its_neighbour_lives);
    RUN(the_victim_is_the_largest_after_adjustment);
    RUN(a_memory_file_counts_for_the_one_that_fills_it);
    RUN_APART(one_that_only_maps_shared_memory_outlives_the_one_that_fills_it);
    RUN(but_not_if_it_grows_past_the_limit_itself);
    RUN(whoever_makes_the_next_call);
    RUN_APART(adjustments);
    RUN(growth_past_high_is_slow);
    RUN(pages_that_are_only_read_cost_nothing);
    RUN(a_groups_peak_is_of_what_was_held_together);
}
