// A process that was far from every limit on memory at its last call is killed at its next, if one has come near meanwhile.
// The member needs gigabytes of `memory`, or its own cap has every call checked anyway.
#include "../guest/root/cgroups.h"
#include <sys/mman.h>

#define MIB (1L << 20)

static void set_max(pid_t pid) { PUT("roomy/memory.max", "2M"); }
static void move_to_small_group(pid_t pid) { PUT("small/cgroup.procs", "%d", pid); }

static void fill_with_a_file(pid_t pid) {
    EQ(wait_status(CHILD_IN("roomy", OK(fallocate(OK(creat("/dev/shm/filler", 0600)), 0, 0, 510 * MIB)))), 0);
}

// It grows for less time than a tick of the host's timer, which also has its limits checked.
static void check(void (*tighten)(pid_t), int by_itself) {
    int ready[2], go[2], said[2];
    OK(pipe(ready)), OK(pipe(go)), OK(pipe(said));
    PUT("roomy/memory.max", tighten == fill_with_a_file ? "512M" : "max");
    pid_t grower = CHILD_IN("roomy",
        char *pages = OK(mmap(NULL, 3 * MIB, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        OK(write(ready[1], "", 1)), OK(read(go[0], &(char){0}, 1));
        if (by_itself) tighten(getpid());
        memset(pages, 1, 3 * MIB), OK(write(said[1], "", 1)));
    close(said[1]);
    EQ(read(ready[0], &(char){0}, 1), 1);
    if (!by_itself) tighten(grower);
    OK(write(go[1], "", 1));
    EQ(read(said[0], &(char){0}, 1), 0);
    EQ(wait_status(grower), SIGKILL);
    unlink("/dev/shm/filler");
}

int main(void) {
    start_in_root();
    OK(mkdir("roomy", 0755)), OK(mkdir("small", 0755));
    PUT("small/memory.max", "2M");
    for (int round = 0; round < 20; round++) check(round % 2 ? set_max : move_to_small_group, round / 2 % 2);
    check(fill_with_a_file, 0);
}
