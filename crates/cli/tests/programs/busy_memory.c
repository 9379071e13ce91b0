// Stays busy for long enough that its memory may be moved into huge pages, and checks that nothing shows.
#include "../guest/check.h"
#include <sys/mman.h>

enum { PAGE = 4096, HUGE = 2 << 20, BYTES = 8 * HUGE, READ_BYTES = 128 * HUGE };

static char *map(size_t bytes) {
    char *start = OK(mmap(NULL, bytes + HUGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    return start + -(uintptr_t)start % HUGE;
}

static int resident_pages(char *start) {
    static unsigned char pages[BYTES / PAGE];
    OK(mincore(start, BYTES, pages));
    int count = 0;
    for (size_t page = 0; page < sizeof pages; page++) count += pages[page] & 1;
    return count;
}

static void stay_busy(void) {
    for (int round = 0; round < 4000; round++) {
        for (volatile int step = 0; step < 200000; step++) {}
        sleep_ms(1);
    }
}

int main(void) {
    char *full = map(BYTES), *holed = map(BYTES), *only_read = map(READ_BYTES);
    for (int at = 0; at < BYTES; at += PAGE) {
        *(int *)(full + at) = at + 1;
        if (at % HUGE) holed[at] = 1;
    }
    for (int at = 0; at < READ_BYTES; at += PAGE) EQ(((volatile char *)only_read)[at], 0);
    stay_busy();
    for (int at = 0; at < BYTES; at += PAGE) EQ(*(int *)(full + at), at + 1);
    EQ(resident_pages(holed), BYTES / PAGE - BYTES / HUGE);
    OK(madvise(full + PAGE, PAGE, MADV_DONTNEED));
    EQ(resident_pages(full), BYTES / PAGE - 1);
}
