// Ways to hold memory, or to seem to. The first argument names one.
#include "../guest/check.h"
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>

#define MIB (1L << 20)
#define PAGE 4096
#define RW (PROT_READ | PROT_WRITE)

static char *map(long bytes, int flags, int fd) { return OK(mmap(NULL, bytes, RW, flags | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0)); }

static char *touch(char *memory, long bytes) {
    for (long at = 0; at < bytes; at += PAGE) ((volatile char *)memory)[at] = 1;
    return memory;
}

static char *take(long mib, int flags, int fd) { return touch(map(mib * MIB, flags, fd), mib * MIB); }

static int sized(const char *path, long bytes) {
    int fd = OK(open(path, O_RDWR | O_CREAT, 0644));
    OK(ftruncate(fd, bytes));
    return fd;
}

// Runs for long enough to be measured.
static void work(void) {
    for (long long until_ns = now_ns(CLOCK_MONOTONIC) + 400 * MS; now_ns(CLOCK_MONOTONIC) < until_ns;) {}
}

static long used_mib(void) {
    struct sysinfo machine;
    OK(sysinfo(&machine));
    return (machine.totalram - machine.freeram) / MIB;
}

// In a member of 128 MiB that is forked at 10 s, three workers have copied half of their parent's heap, with equal bytes.
static void branch(void) {
    char *heap = take(32, MAP_PRIVATE, -1);
    for (int nth = 0; nth < 3; nth++) CHILD(touch(heap, 16 * MIB); pause());
    sleep(20);
    printf("%ld MiB\n", used_mib() / 4 * 4);
    printf("%d\n", wait_status(CHILD(munmap(heap, 32 * MIB); take(40, MAP_PRIVATE, -1); work())));
    printf("%d\n", wait_status(CHILD(munmap(heap, 32 * MIB); take(56, MAP_PRIVATE, -1); work())));
}

// In a member of 64 MiB, a worker takes too much in each way, beside a parent that has the most ordinary memory.
static void victims(void) {
    int file = sized("/var/table", 20 * MIB);
    char *pools[4];
    take(8, MAP_PRIVATE, -1);
    for (int nth = 0; nth < 4; nth++) pools[nth] = map(20 * MIB, MAP_SHARED, -1);
    for (int way = 0; way < 4; way++) {
        pid_t worker = CHILD(for (int nth = 0; nth < 4; nth++) switch (way) {
            case 0: take(20, MAP_PRIVATE, file); break;
            case 1: mprotect(take(20, MAP_PRIVATE, -1), 20 * MIB, PROT_READ); break;
            case 2: munmap(take(20, MAP_SHARED, -1), 20 * MIB - PAGE); break;
            case 3: touch(pools[nth], (nth ? 14 : 20) * MIB);
        } work());
        EQ(wait_status(worker), SIGKILL);
    }
    _exit(0);
}

// In a member of 64 MiB, workers go far past that in one call, in a pool that their parent maps too.
static void overshoots(void) {
    char *pool = map(96 * MIB, MAP_SHARED | MAP_NORESERVE, -1);
    int zeroes = OK(open("/dev/zero", O_RDONLY));
    for (int round = 0; round < 2; round++) {
        EQ(wait_status(CHILD(EQ(read(zeroes, pool, 96 * MIB), 96 * MIB); for (;;) {})), SIGKILL);
        work();
    }
    EQ(wait_status(CHILD(take(8, MAP_PRIVATE, -1); for (;;) {})), SIGKILL);
}

// In a member of 64 MiB, a worker fills a pool that fits. Its parent then takes too much beside that, and both must go.
static void outgrows(void) {
    char *pool = map(48 * MIB, MAP_SHARED, -1);
    int ready[2];
    OK(pipe(ready));
    pid_t worker = CHILD(touch(pool, 48 * MIB); work(); OK(write(ready[1], "", 1)); pause());
    EQ(read(ready[0], &(char){0}, 1), 1);
    map(32 * MIB, MAP_PRIVATE | MAP_POPULATE, -1);
    EQ(wait_status(worker), SIGKILL);
    work();
}

// In a member of 32 MiB, workers ask for 1 GiB in one call. A file's pages are no such memory, so their call goes on to its end.
static void locks(void) {
    long bytes = 1024 * MIB;
    char *arena = map(bytes, MAP_PRIVATE | MAP_NORESERVE, -1), *view = map(bytes, MAP_SHARED, sized("/var/table", 65 * MIB));
    FAILS(madvise(view, bytes, MADV_POPULATE_READ), EFAULT);
    EQ(wait_status(CHILD(OK(mlock(arena, bytes)); for (;;) {})), SIGKILL);
    EQ(wait_status(CHILD(OK(madvise(arena, bytes, MADV_POPULATE_WRITE)); for (;;) {})), SIGKILL);
}

// In a member of 64 MiB, a vast reservation neither doubles what a worker shares nor hides what it copies.
static void reservations(void) {
    long bytes = 40 << 10;
    char *heap = take(20, MAP_PRIVATE, -1);
    EQ(wait_status(CHILD(map(bytes * MIB, MAP_PRIVATE | MAP_NORESERVE, -1); EQ(used_mib() / 4, 5))), 0);
    OK(munmap(heap, 20 * MIB));
    char *arena = touch(map(bytes * MIB, MAP_PRIVATE | MAP_NORESERVE, -1) + bytes / 2 * MIB, 36 * MIB);
    for (int nth = 1; nth <= 1024; nth++) arena[-nth * MIB] = 1;
    EQ(wait_status(CHILD(EQ(used_mib() / 4, 10); work())), 0);
    EQ(wait_status(CHILD(touch(arena, 36 * MIB); work())), SIGKILL);
}

static void holes(void) {
    long bytes = 1200 * MIB, sum = 0;
    int file = sized("/var/sparse", bytes);
    OK(pwrite(file, "\1", 1, bytes / 2));
    volatile char *view = map(bytes, MAP_SHARED, file);
    for (long at = 0; at < bytes; at += PAGE) sum += view[at];
    work();
    EQ(sum, 1), EQ(view[bytes / 2], 1);
}

static void small_files(void) {
    for (int count = 0;; count++) {
        char path[32];
        if (count % 1000 == 0) sprintf(path, "/var/%d", count / 1000), mkdir(path, 0755);
        sprintf(path, "/var/%d/%d", count / 1000, count);
        int fd = creat(path, 0644);
        if (fd < 0 || write(fd, "x", 1) < 0) break;
        close(fd);
    }
    EQ(errno, ENOSPC);
    work();
}

static void overwrites(void) {
    int file = OK(open("/database", O_RDWR));
    for (long at = 0, end = lseek(file, 0, SEEK_END); at < end; at += 16 * PAGE) EQ(pwrite(file, "x", 1, at), 1);
    work();
}

static volatile int beats;

static void *beat(void *unused) {
    for (;;) sleep_ms(20), beats++;
    return NULL;
}

// Each arena is still untouched when the thread is preempted.
static void arenas(void) {
    long bytes = 4096 * MIB;
    EQ(pthread_create(&(pthread_t){0}, NULL, beat, NULL), 0);
    for (int nth = 0; nth < 12; nth++) {
        volatile char *arena = OK(mmap(NULL, bytes + PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
        OK(mprotect((char *)arena, bytes, RW));
        for (int until = beats + 2; beats < until;) {}
        for (int count = 0; count < 12000; count++) arena[random() % (bytes / PAGE) * PAGE] = 1;
    }
}

int main(int count, char **arguments) {
#define WAY(name) if (count == 2 && !strcmp(arguments[1], #name)) return name(), 0
    WAY(branch);
    WAY(victims);
    WAY(overshoots);
    WAY(outgrows);
    WAY(locks);
    WAY(reservations);
    WAY(holes);
    WAY(small_files);
    WAY(overwrites);
    WAY(arenas);
    return 2;
}
