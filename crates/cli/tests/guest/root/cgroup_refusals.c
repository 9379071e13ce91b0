// What a file in memory refuses to take costs no memory, so nobody is killed for it.
#include "cgroups.h"
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/resource.h>

#define MIB (1L << 20)
#define MUCH (64 * MIB)

static char *source;

static int sealed(int seals) {
    int file = OK(memfd_create("", MFD_ALLOW_SEALING));
    OK(fcntl(file, F_ADD_SEALS, seals));
    return file;
}

static void more_than_its_tmpfs_holds(void) {
    OK(mkdir("/small", 0755)), OK(mount("tmpfs", "/small", "tmpfs", 0, "size=32m"));
    int file = OK(creat("/small/file", 0600));
    EQ(wait_status(CHILD_IN("tight", FAILS(fallocate(file, 0, 0, MUCH), ENOSPC))), 0);
    EQ(wait_status(CHILD_IN("tight", fallocate(file, 0, 0, 24 * MIB))), SIGKILL);
}

static void what_a_seal_forbids(void) {
    EQ(wait_status(CHILD_IN("tight", FAILS(fallocate(sealed(F_SEAL_GROW), 0, 0, MUCH), EPERM))), 0);
    EQ(wait_status(CHILD_IN("tight", FAILS(write(sealed(F_SEAL_WRITE), source, MUCH), EPERM))), 0);
    EQ(wait_status(CHILD_IN("tight", EQ(write(sealed(F_SEAL_SHRINK), source, MUCH), MUCH))), SIGKILL);
}

static void what_passes_the_limit_on_a_files_size(void) {
    int file = sealed(0);
    EQ(wait_status(CHILD_IN("tight",
        signal(SIGXFSZ, SIG_IGN), OK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){MIB, MIB}));
        EQ(write(file, source, MUCH), MIB);
        FAILS(pwrite(file, source, MUCH, 2 * MIB), EFBIG))), 0);
}

static void a_range_of_zeroes(void) {
    EQ(wait_status(CHILD_IN("tight", FAILS(fallocate(sealed(0), FALLOC_FL_ZERO_RANGE, 0, MUCH), EOPNOTSUPP))), 0);
    FAILS(fallocate(OK(creat("/dev/shm/zeroes", 0600)), FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE, 0, 1), EOPNOTSUPP);
}

int main(void) {
    start_in_root();
    source = OK(mmap(NULL, MUCH, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(mkdir("tight", 0755));
    PUT("tight/memory.max", "16M");
    RUN(more_than_its_tmpfs_holds);
    RUN(what_a_seal_forbids);
    RUN(a_range_of_zeroes);
    RUN(what_passes_the_limit_on_a_files_size);
}
