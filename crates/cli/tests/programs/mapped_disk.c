// Loads and stores through mappings of a file that is not cached, while the disk is slow or fails.
#include "../guest/check.h"
#include <sys/mman.h>

#define MIB (1 << 20)
#define BYTES (8 * MIB)
#define GIVES_BUS_ERROR(access) EQ(WTERMSIG(wait_status(CHILD(access))), SIGBUS)

static int file;

static void set_disk(const char *keys) {
    FILE *faults = fopen("/run/lockstep/fault", "w");
    CHECK(fprintf(faults, "disk = { member = 'guest'%s }\n", keys) > 0 && !fclose(faults));
}

static volatile char *map_uncached(int flags) {
    OK(fsync(file));
    EQ(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED), 0);
    return OK(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, flags, file, 0));
}

static void check(int flags) {
    volatile char *pages = map_uncached(flags);
    char byte;
    set_disk(", read = '250ms'");
    long long began = now_ns(CLOCK_MONOTONIC);
    EQ(pages[0] + pages[4096] + pages[MIB], 3 * 'x');
    EQ((now_ns(CLOCK_MONOTONIC) - began) / (250 * MS), 2);
    EQ(pread(file, &byte, 1, 2 * MIB), 1);

    set_disk(", fail_reads = 1");
    EQ(pages[MIB] + pages[2 * MIB], 2 * 'x');
    GIVES_BUS_ERROR(pages[3 * MIB]);
    GIVES_BUS_ERROR(pages[3 * MIB] = 1);
    OK(mprotect((void *)pages, BYTES, PROT_READ));
    EQ(WTERMSIG(wait_status(CHILD(pages[3 * MIB] = 1))), SIGSEGV);
    OK(mprotect((void *)pages, BYTES, PROT_READ | PROT_WRITE));
    OK(madvise((void *)pages, BYTES, MADV_DONTNEED));
    void *to = OK(mmap(NULL, BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(munmap((void *)pages + BYTES / 2, BYTES / 2));
    pages = OK(mremap((void *)pages, BYTES / 2, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, to));
    GIVES_BUS_ERROR(pages[3 * MIB]);
    GIVES_BUS_ERROR(pages[7 * MIB]);

    set_disk("");
    int ends[2];
    OK(pipe(ends));
    EQ(write(ends[1], (void *)pages + 4 * MIB - 1, 2), 2);
    EQ(read(ends[0], (void *)pages + 5 * MIB - 1, 2), 2);
    pages[6 * MIB] = 'x';
    for (int at = 0; at < BYTES; at += 4096) EQ(pages[at], 'x');
    OK(munmap((void *)pages, BYTES));

    pages = map_uncached(flags | MAP_POPULATE);
    set_disk(", fail_reads = 1");
    EQ(pages[3 * MIB], 'x');
    OK(munmap((void *)pages, BYTES));
    GIVES_BUS_ERROR(map_uncached(flags | MAP_POPULATE)[0]);
    set_disk("");
}

int main(void) {
    static char bytes[BYTES];
    file = OK(open("/table", O_RDWR | O_CREAT, 0600));
    EQ(write(file, memset(bytes, 'x', BYTES), BYTES), BYTES);
    check(MAP_SHARED);
    check(MAP_PRIVATE);
    // A dynamic linker maps parts of a library over the whole.
    volatile char *pages = map_uncached(MAP_PRIVATE);
    for (int nth = 0; nth < 2; nth++) {
        OK(mmap((void *)pages, BYTES, PROT_READ, MAP_PRIVATE | MAP_FIXED, file, 0));
        EQ(pread(file, bytes, BYTES, 0), BYTES);
    }
    EQ(pages[MIB], 'x');
}
