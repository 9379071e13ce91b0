// The contents of regular files: holes, truncation, mappings and seals.
#include "files.h"

#define MIB (1LL << 20)

static int fresh(void) { return OK(open(".", O_TMPFILE | O_RDWR, 0600)); }

static char byte_at(int fd, off_t offset) {
    char byte = '?';
    EQ(pread(fd, &byte, 1, offset), 1);
    return byte;
}

static void offsets(void) {
    int fd = OK(open("log", O_RDWR | O_CREAT, 0600)), appender = OK(open("log", O_WRONLY | O_APPEND));
    EQ(write(fd, "abc", 3), 3);
    EQ(write(appender, "def", 3), 3);
    EQ(lseek(appender, 0, SEEK_CUR), 6);
    EQ(write(dup(fd), "D", 1), 1);
    EQ(pwrite(appender, "g", 1, 0), 1);
    SAME(get("log"), "abcDefg");
    EQ(lseek(fd, -2, SEEK_END), 5);
    FAILS(lseek(fd, -6, SEEK_CUR), EINVAL);
    char text[8];
    EQ(read(fd, text, sizeof text), 2);
    EQ(read(fd, text, sizeof text), 0);
    EQ(pwrite(fd, "", 0, 100), 0);
    EQ(status_of(fd).st_size, 7);
}

static void holes(void) {
    int fd = fresh();
    EQ(pwrite(fd, "x", 1, 4096 * MIB), 1);
    EQ(status_of(fd).st_size, 4096 * MIB + 1);
    CHECK(status_of(fd).st_blocks > 0 && status_of(fd).st_blocks < 1024);
    EQ(byte_at(fd, MIB), 0);
    EQ(lseek(fd, 0, SEEK_HOLE), 0);
    EQ(lseek(fd, 0, SEEK_DATA), 4096 * MIB);
    EQ(lseek(fd, 4096 * MIB, SEEK_HOLE), 4096 * MIB + 1);
    FAILS(lseek(fd, 4096 * MIB + 1, SEEK_DATA), ENXIO);
}

static void truncation(void) {
    put("cut", "0123456789");
    OK(truncate("cut", 4));
    OK(truncate("cut", 8));
    int fd = OK(open("cut", O_RDONLY));
    EQ(byte_at(fd, 3), '3');
    EQ(byte_at(fd, 4), 0);
    FAILS(ftruncate(fd, 0), EINVAL);
    FAILS(truncate("cut", -1), EINVAL);
    FAILS(truncate(".", 0), EISDIR);
}

static void allocation(void) {
    int fd = fresh();
    EQ(write(fd, "abcdef", 6), 6);
    OK(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, MIB));
    EQ(status_of(fd).st_size, 6);
    OK(fallocate(fd, 0, 0, 64 * MIB));
    EQ(status_of(fd).st_size, 64 * MIB);
    CHECK(status_of(fd).st_blocks >= 64 * MIB / 512);
    OK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2, 2));
    CHECK(byte_at(fd, 1) == 'b' && byte_at(fd, 2) == 0 && byte_at(fd, 3) == 0 && byte_at(fd, 4) == 'e');
    FAILS(fallocate(fd, FALLOC_FL_PUNCH_HOLE, 0, 1), EOPNOTSUPP);
    FAILS(fallocate(fd, 0, 0, 0), EINVAL);
    FAILS(fallocate(OK(open("cut", O_RDONLY)), 0, 0, 1), EBADF);
    OK(fdatasync(fd));
    OK(fsync(OK(open(".", O_RDONLY))));
    OK(ftruncate(fd, 0));
    CHECK(status_of(fd).st_blocks < 1024);
}

// As etcd does: a long read-only mapping of a short file that grows by pwrite.
static void mappings(void) {
    int fd = fresh();
    char *view = OK(mmap(NULL, 10240 * MIB, PROT_READ, MAP_SHARED, fd, 0));
    EQ(pwrite(fd, "grown", 5, MIB), 5);
    SAME(view + MIB, "grown");
    char *shared = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, MIB));
    char *private = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, MIB));
    private[1] = 'P';
    EQ(wait_status(CHILD(shared[0] = 'G')), 0);
    OK(msync(shared, 4096, MS_SYNC));
    EQ(byte_at(fd, MIB), 'G');
    OK(close(fd));
    SAME(view + MIB, "Grown");
    SAME(private, "gPown");
    FAILS(mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, OK(open("cut", O_RDONLY)), 0), EACCES);
    FAILS(mmap(NULL, 4096, PROT_READ, MAP_SHARED, OK(open(".", O_RDONLY)), 0), ENODEV);
}

static void stores_into_holes_are_data(void) {
    int fd = fresh();
    OK(ftruncate(fd, MIB));
    char *shared = OK(mmap(NULL, MIB, PROT_WRITE, MAP_SHARED, fd, 0));
    shared[MIB / 2] = 'x';
    OK(munmap(shared, MIB));
    CHECK(OK(lseek(fd, 0, SEEK_DATA)) <= MIB / 2);
    EQ(byte_at(fd, MIB / 2), 'x');
}

static void seals(void) {
    FAILS(fcntl(OK(memfd_create("plain", 0)), F_ADD_SEALS, F_SEAL_GROW), EPERM);
    FAILS(memfd_create("flags", 0x100), EINVAL);
    int fd = OK(memfd_create("sealed", MFD_ALLOW_SEALING));
    SAME(target(PATH("/proc/self/fd/%d", fd)), "/memfd:sealed (deleted)");
    EQ(write(fd, "abc", 3), 3);
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK));
    FAILS(write(fd, "d", 1), EPERM);
    FAILS(ftruncate(fd, 1), EPERM);
    EQ(pwrite(fd, "A", 1, 0), 1);
    char *shared = OK(mmap(NULL, 3, PROT_WRITE, MAP_SHARED, fd, 0));
    FAILS(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    OK(munmap(shared, 3));
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
    FAILS(pwrite(fd, "a", 1, 0), EPERM);
    FAILS(mmap(NULL, 3, PROT_WRITE, MAP_SHARED, fd, 0), EPERM);
    EQ(fcntl(fd, F_GET_SEALS) & 15, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_WRITE);
}

int main(void) {
    RUN(offsets);
    RUN(holes);
    RUN(truncation);
    RUN(allocation);
    RUN(mappings);
    RUN(stores_into_holes_are_data);
    RUN(seals);
}
