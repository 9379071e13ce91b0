// How the first stack is held to the limits on stack and on addresses.
#include "check.h"
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>

#define MIB (1L << 20)

static void limit(int resource, rlim_t bytes) {
    struct rlimit now;
    OK(getrlimit(resource, &now));
    OK(setrlimit(resource, &(struct rlimit){bytes, now.rlim_max}));
}

static __attribute__((noinline)) int descend(long bytes) {
    volatile char frame[4096];
    frame[0] = 1;
    return bytes <= 0 ? 0 : descend(bytes - sizeof frame) + frame[0];
}

static int overflows(long bytes) {
    int status = wait_status(CHILD(limit(RLIMIT_CORE, 0), descend(bytes)));
    CHECK(status == 0 || WTERMSIG(status) == SIGSEGV);
    return status != 0;
}

static long mapped_bytes(void) {
    long pages;
    FILE *sizes = fopen("/proc/self/statm", "r");
    CHECK(sizes && fscanf(sizes, "%ld", &pages) == 1 && !fclose(sizes));
    return pages * 4096;
}

static int can_map(long bytes) {
    void *pages = mmap(NULL, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return pages != MAP_FAILED && !munmap(pages, bytes);
}

static void only_the_used_stack_counts_against_addresses(void) {
    CHECK(mapped_bytes() < 6 * MIB);
    limit(RLIMIT_AS, mapped_bytes() + 32 * MIB);
    CHECK(can_map(31 * MIB) && !can_map(33 * MIB));
    descend(4 * MIB);
    CHECK(!can_map(29 * MIB) && can_map(27 * MIB));
}

static void a_program_starts_with_less_addresses_than_stack(void) {
    limit(RLIMIT_STACK, 900 * MIB), limit(RLIMIT_AS, 24 * MIB);
    EQ(system("/bin/true"), 0);
    CHECK(!overflows(12 * MIB) && overflows(25 * MIB));
}

static void a_lowered_limit_stops_the_stack_until_it_is_raised(void) {
    limit(RLIMIT_STACK, MIB);
    CHECK(!overflows(MIB / 2) && overflows(2 * MIB));
    limit(RLIMIT_STACK, 16 * MIB);
    CHECK(!overflows(12 * MIB) && overflows(17 * MIB));
}

static void what_was_used_outlasts_a_lower_limit(void) {
    descend(4 * MIB);
    limit(RLIMIT_STACK, MIB);
    CHECK(!overflows(3 * MIB) && overflows(5 * MIB));
}

static __attribute__((noinline)) void clear_stack(void) {
    volatile char room[4 * MIB];
    for (long at = sizeof room - 1; at >= 0; at -= 4096) room[at] = 0;
}

static void so_does_what_holds_only_zeroes(void) {
    clear_stack();
    EQ(wait_status(CHILD(limit(RLIMIT_STACK, MIB), descend(3 * MIB))), 0);
    limit(RLIMIT_STACK, MIB);
    CHECK(!overflows(3 * MIB) && overflows(5 * MIB));
}

static __attribute__((noinline)) void probe_stack(void) {
    volatile char *room = __builtin_frame_address(0);
    for (long at = 0; at <= 3 * MIB; at += 4096) (void)room[-at];
}

static void and_what_was_only_read(void) {
    long before = mapped_bytes();
    probe_stack();
    EQ(wait_status(CHILD(limit(RLIMIT_STACK, MIB), descend(2 * MIB))), 0);
    limit(RLIMIT_AS, before + 32 * MIB);
    CHECK(!can_map(30 * MIB) && mapped_bytes() > before + 2 * MIB);
    while (mmap(NULL, MIB / 2, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {}
    CHECK(!overflows(2 * MIB) && overflows(4 * MIB));
}

static void the_size_that_is_shown_has_the_used_stack(void) {
    descend(4 * MIB);
    limit(RLIMIT_AS, mapped_bytes() + 2 * MIB);
    CHECK(can_map(MIB) && !can_map(3 * MIB));
}

static void a_borrower_of_the_stack_lowers_only_its_own_limit(void) {
    pid_t child = vfork();
    if (!child) limit(RLIMIT_STACK, MIB), _exit(0);
    EQ(wait_status(child), 0);
    CHECK(!overflows(4 * MIB));
}

static void or_raises_it(void) {
    for (volatile int execs = 0; execs < 2; execs++) {
        pid_t child = vfork();
        if (!child) limit(RLIMIT_STACK, 64 * MIB), _exit(execs && execl("/bin/true", "true", NULL));
        EQ(wait_status(child), 0);
        CHECK(!overflows(4 * MIB) && overflows(12 * MIB));
    }
}

static int raise_limit(void *) { return limit(RLIMIT_STACK, 64 * MIB), 0; }

static void so_does_one_with_a_stack_of_its_own(void) {
    static char stack[1 << 16];
    EQ(wait_status(OK(clone(raise_limit, stack + sizeof stack, CLONE_VM | SIGCHLD, NULL))), 0);
    CHECK(!overflows(4 * MIB) && overflows(12 * MIB));
}

static void has_room_for(long bytes) { CHECK(!overflows(bytes - MIB / 2) && overflows(bytes + MIB / 2)); }

static void other_mappings_take_its_room_and_give_it_back(void) {
    limit(RLIMIT_AS, mapped_bytes() + 32 * MIB);
    char *pages = OK(mmap(NULL, 30 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    has_room_for(2 * MIB);
    OK(mremap(pages, 30 * MIB, 26 * MIB, 0)), has_room_for(6 * MIB);
    OK(sbrk(2 * MIB)), has_room_for(4 * MIB);
    int id = OK(shmget(IPC_PRIVATE, 2 * MIB, 0600));
    void *segment = OK(shmat(id, NULL, 0));
    OK(shmctl(id, IPC_RMID, NULL)), has_room_for(2 * MIB);
    OK(shmdt(segment)), has_room_for(4 * MIB);
    descend(3 * MIB);
    CHECK(can_map(MIB / 2) && !can_map(2 * MIB));
    has_room_for(4 * MIB);
    OK(munmap(pages, 26 * MIB)), has_room_for(8 * MIB);
}

// As a Java virtual machine does.
static void it_grows_back_to_what_a_program_has_put_in_its_way(void) {
    char *guard = (char *)((uintptr_t)__builtin_frame_address(0) & -4096) - 6 * MIB;
    OK(mmap(guard, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    limit(RLIMIT_AS, mapped_bytes() + 32 * MIB);
    void *pages = OK(mmap(NULL, 30 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(mprotect(guard, 4096, PROT_NONE)), has_room_for(2 * MIB);
    OK(munmap(pages, 30 * MIB)), has_room_for(6 * MIB);
}

int main(void) {
    limit(RLIMIT_STACK, 8 * MIB);
    RUN_APART(only_the_used_stack_counts_against_addresses);
    RUN_APART(a_program_starts_with_less_addresses_than_stack);
    RUN_APART(a_lowered_limit_stops_the_stack_until_it_is_raised);
    RUN_APART(what_was_used_outlasts_a_lower_limit);
    RUN_APART(so_does_what_holds_only_zeroes);
    RUN_APART(and_what_was_only_read);
    RUN_APART(the_size_that_is_shown_has_the_used_stack);
    RUN_APART(a_borrower_of_the_stack_lowers_only_its_own_limit);
    RUN_APART(or_raises_it);
    RUN_APART(so_does_one_with_a_stack_of_its_own);
    RUN_APART(other_mappings_take_its_room_and_give_it_back);
    RUN_APART(it_grows_back_to_what_a_program_has_put_in_its_way);
}
