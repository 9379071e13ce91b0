// A first victim frees next to nothing, so the one that goes on growing must be the second, and the last.
#include "cgroups.h"
#include <sys/mman.h>

#define MIB (1L << 20)

static void fill_in_turn(const char *group, int file) {
    int ready[2];
    OK(pipe(ready)), OK(mkdir(group, 0755));
    PUT(format("%s/memory.max", group), "64M");
    char *pool = OK(mmap(NULL, 128 * MIB, PROT_READ | PROT_WRITE, MAP_SHARED | (file < 0 ? MAP_ANONYMOUS : 0), file, 0));
    pid_t bystander = CHILD_IN(group, pause());
    pid_t first = CHILD_IN(group, memset(pool, 1, 34 * MIB); OK(write(ready[1], "", 1)); pause());
    EQ(read(ready[0], &(char){0}, 1), 1);
    EQ(wait_status(CHILD_IN(group, memset(pool + 64 * MIB, 1, 64 * MIB))), SIGKILL);
    EQ(wait_status(first), SIGKILL);
    CHECK(atoll(get(format("%s/memory.current", group))) <= 64 * MIB);
    EQ(field(format("%s/memory.events", group), "oom_kill"), 2);
    end(bystander);
    OK(munmap(pool, 128 * MIB));
}

static void in_shared_memory(void) { fill_in_turn("anonymous", -1); }

static void in_a_memory_file(void) {
    int file = OK(memfd_create("", 0));
    OK(ftruncate(file, 128 * MIB));
    fill_in_turn("file", file);
}

int main(void) {
    start_in_root();
    RUN(in_shared_memory);
    RUN(in_a_memory_file);
}
