// A family of processes that fork and change their mappings at random, and print what they hold and what memory is left.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sysinfo.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 64, BYTES = PAGES * PAGE, AREAS = 8, STEPS = 60, OPEN = PROT_READ | PROT_WRITE };

static unsigned char *areas[AREAS];
static int file;

// Each kind takes the place of whatever was there.
static void map_anew(int nth) {
    static const int kinds[] = {MAP_PRIVATE | MAP_ANONYMOUS, MAP_PRIVATE | MAP_ANONYMOUS, MAP_PRIVATE, MAP_PRIVATE,
                                MAP_SHARED | MAP_ANONYMOUS, MAP_SHARED};
    int kind = kinds[rand() % 6], is_file = !(kind & MAP_ANONYMOUS);
    off_t offset = is_file ? (off_t)(rand() % 340) * PAGE : 0;
    areas[nth] = mmap(areas[nth], BYTES, OPEN, kind | (areas[nth] ? MAP_FIXED : 0), is_file ? file : -1, offset);
    if (areas[nth] == MAP_FAILED) abort();
}

static void move_away(int nth) {
    void *to = mmap(0, BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if ((areas[nth] = mremap(areas[nth], BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, to)) == MAP_FAILED) abort();
}

static unsigned long sum(const unsigned char *bytes, int pages) {
    unsigned long total = 0;
    for (int at = 0; at < pages * PAGE; at += 512) total = total * 31 + bytes[at];
    return total;
}

int main(void) {
    unsigned seed;
    if (getrandom(&seed, sizeof seed, 0) < 0) abort();
    srand(seed);
    file = open("/tmp/file", O_RDWR | O_CREAT, 0600);
    for (int page = 0; page < 600; page++) dprintf(file, "%4096d", page);
    for (int nth = 0; nth < AREAS; nth++) map_anew(nth);
    for (int step = 0, generation = 0; step < STEPS; step++) {
        int nth = rand() % AREAS, first = rand() % PAGES, pages = 1 + rand() % (PAGES - first), is_closed = 0;
        unsigned char *run = areas[nth] + first * PAGE, resident[PAGES] = {0};
        switch (rand() % 12) {
        case 0:
        case 1:
            if (generation < 3 && step < STEPS / 2 && !fork()) generation++, srand(rand() + 1);
            break;
        case 2: map_anew(nth); break;
        case 3: madvise(run, pages * PAGE, MADV_DONTNEED); break;
        case 4: is_closed = !mprotect(run, pages * PAGE, PROT_NONE); break;
        case 5: memset(run, 0, pages * PAGE); break;
        case 6: move_away(nth), run = areas[nth] + first * PAGE; break;
        case 7: break;
        default: memset(run, rand(), pages * PAGE);
        }
        usleep(100000);
        if (is_closed) mprotect(run, pages * PAGE, OPEN);
        struct sysinfo machine;
        sysinfo(&machine);
        mincore(areas[nth], BYTES, resident);
        int in_memory = 0;
        for (int page = 0; page < PAGES; page++) in_memory += resident[page];
        dprintf(1, "%d %d %lu %d %lx\n", getpid(), step, machine.freeram, in_memory, sum(run, pages));
    }
    for (int nth = 0; nth < AREAS; nth++) dprintf(1, "%d %lx\n", getpid(), sum(areas[nth], PAGES));
    for (int status; wait(&status) > 0;)
        if (status) abort();
}
