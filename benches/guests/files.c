// Times common file operations in the working folder. Run it on Linux or in a guest.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define BLOCKS 16384

static char block[4096] = {1};

static double now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

#define TIME(name, operation) do { \
    double start = now_us(); \
    for (long i = 0; i < BLOCKS; i++) assert(operation); \
    printf("%-28s %6.2f us\n", name, (now_us() - start) / BLOCKS); } while (0)

int main(void) {
    struct stat status;
    int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
    TIME("stat of a base file", stat("/usr/lib/x86_64-linux-gnu/libc.so.6", &status) == 0);
    TIME("stat of a missing file", stat("/usr/lib/x86_64-linux-gnu/missing", &status) == -1);
    TIME("open and close", close(open("data", O_RDONLY)) == 0);
    TIME("create and unlink", close(creat("brief", 0600)) == 0 && unlink("brief") == 0);
    TIME("append 4 KiB and flush", write(fd, block, sizeof block) > 0 && fdatasync(fd) == 0);
    TIME("overwrite 4 KiB and flush", pwrite(fd, block, sizeof block, i * sizeof block) > 0 && fdatasync(fd) == 0);
    TIME("read 4 KiB", pread(fd, block, sizeof block, i * sizeof block) > 0);
    volatile char *view = mmap(NULL, BLOCKS * sizeof block, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    TIME("store to each page in turn", ++view[i * sizeof block]);
    fsync(fd);
    TIME("store and msync", ++view[i * sizeof block] && msync((char *)view + i * sizeof block, 1, MS_SYNC) == 0);
    return unlink("data");
}
