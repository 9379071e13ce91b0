// Whose growth a control group's limits on memory meet, and when.
#include "cgroups.h"
#include <sys/mman.h>
#include <sys/socket.h>

#define MIB (1L << 20)

static char *map(long mib, int sharing) {
    return OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
}

static void make(const char *group, const char *limit, const char *value) {
    OK(mkdir(group, 0755));
    PUT(format("%s/memory.%s", group, limit), value);
}

static void send_mib(int socket, int mib) {
    static char piece[1 << 16];
    for (int round = 0; round < mib * 16; round++) send(socket, piece, sizeof piece, MSG_NOSIGNAL);
}

static void high_delays_no_neighbour(void) {
    int ends[2];
    make("neighbours", "high", "16M");
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    long long start_ns = now_ns(CLOCK_MONOTONIC);
    pid_t neighbour = CHILD_IN("neighbours", for (int beat = 0; beat < 100; beat++) sleep_ms(100));
    // It takes all its pages in one call, which never returns.
    pid_t hog = CHILD_IN("neighbours", recv(ends[0], map(64, MAP_PRIVATE), 64 * MIB, MSG_WAITALL));
    pid_t sender = CHILD(send_mib(ends[1], 32), pause());
    EQ(wait_status(neighbour), 0);
    CHECK(now_ns(CLOCK_MONOTONIC) - start_ns < 30 * SECOND);
    end(hog), end(sender);
}

static void ring(int signal) { getppid(); }
static void leave(int signal) { getppid(), _exit(7); }

static void handlers_run_during_a_delay_and_do_not_end_it(void) {
    make("handled", "high", "4M");
    pid_t hog = CHILD_IN("handled", signal(SIGUSR1, ring), signal(SIGTERM, leave); memset(map(64, MAP_PRIVATE), 1, 64 * MIB), getppid());
    for (int round = 0; round < 4; round++) sleep(5), OK(kill(hog, SIGUSR1));
    sleep(5);
    long long start_ns = now_ns(CLOCK_MONOTONIC);
    OK(kill(hog, SIGTERM));
    EQ(wait_status(hog), 7 << 8);
    CHECK(now_ns(CLOCK_MONOTONIC) - start_ns < 10 * SECOND);
}

static void a_call_that_never_returns_is_held_to_max(void) {
    int ends[2];
    make("waiting", "max", "16M");
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pid_t hog = CHILD_IN("waiting", recv(ends[0], map(64, MAP_PRIVATE), 64 * MIB, MSG_WAITALL));
    close(ends[0]);
    send_mib(ends[1], 32);
    EQ(wait_status(hog), SIGKILL);
}

static void a_victims_files_are_freed_before_another_is_chosen(void) {
    int ready[2];
    make("freed", "max", "32M");
    OK(pipe(ready));
    for (int way = 0; way < 3; way++) {
        pid_t server = CHILD_IN("freed",
            int file = OK(memfd_create("", 0)); OK(ftruncate(file, 24 * MIB));
            memset(OK(mmap(NULL, 24 * MIB, PROT_WRITE, MAP_SHARED, file, 0)), 1, 24 * MIB); OK(write(ready[1], "", 1)); pause());
        EQ(read(ready[0], &(char){0}, 1), 1);
        EQ(wait_status(CHILD_IN("freed",
            if (way < 2) memset(map(16, way ? MAP_SHARED : MAP_PRIVATE), 1, 16 * MIB);
            else EQ(write(OK(memfd_create("", 0)), map(16, MAP_PRIVATE), 16 * MIB), 16 * MIB))), 0);
        EQ(wait_status(server), SIGKILL);
    }
}

static long current_mib(const char *group) { return atoll(get(format("%s/memory.current", group))) / MIB; }

static void shared_pages_count_against_the_group_that_took_them(void) {
    char *pool = map(256, MAP_SHARED);
    make("first", "max", "32M"), make("second", "max", "32M");
    EQ(wait_status(CHILD_IN("first", memset(pool, 1, 20 * MIB))), 0);
    EQ(wait_status(CHILD_IN("second", memset(pool, 2, 40 * MIB))), 0);
    EQ(current_mib("first"), 20), EQ(current_mib("second") / 2, 10);
    // A page that is removed is charged again, even to a process that has used it before.
    EQ(wait_status(CHILD_IN("first",
        memset(pool, 3, 40 * MIB); EQ(wait_status(CHILD(OK(madvise(pool, 256 * MIB, MADV_REMOVE)))), 0);
        EQ(current_mib("second"), 0); memset(pool, 4, 40 * MIB))), SIGKILL);
    CHECK(current_mib("first") <= 32);
    OK(madvise(pool, 256 * MIB, MADV_REMOVE));
    // So is one that only a call reads.
    EQ(wait_status(CHILD_IN("first", write(OK(creat("/dev/shm/copy", 0600)), pool, 20 * MIB), getppid())), SIGKILL);
    OK(unlink("/dev/shm/copy")), OK(munmap(pool, 256 * MIB));
}

static void scattered_pages_count_one_by_one(void) {
    volatile char *pool = map(1024, MAP_SHARED);
    make("scattered", "max", "96M");
    join("scattered");
    for (int round = 1; round < 3; round++)
        for (long at = 0; at < 1024 * MIB; at += 1 << 16) EQ(++pool[at], round);
    EQ(current_mib("scattered") / 16, 4);
}

int main(void) {
    start_in_root();
    RUN(high_delays_no_neighbour);
    RUN(handlers_run_during_a_delay_and_do_not_end_it);
    RUN(a_call_that_never_returns_is_held_to_max);
    RUN(a_victims_files_are_freed_before_another_is_chosen);
    RUN(shared_pages_count_against_the_group_that_took_them);
    RUN_APART(scattered_pages_count_one_by_one);
}
