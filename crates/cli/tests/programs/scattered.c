// A parent and a child that share pages in very many mappings, or at different addresses, and sleep for ten seconds.
#include "../guest/check.h"
#include <sys/mman.h>
#include <sys/sysinfo.h>

enum { PAGE = 4096, COUNT = 70000, STEP = 20, BYTES = COUNT * PAGE, RW = PROT_READ | PROT_WRITE };

static char *pages[COUNT];

int main(int count, char **words) {
    int is_view = !strcmp(words[1], "views"), is_moved = !strcmp(words[1], "moved"), status;
    int file = OK(open("/tmp/file", O_RDWR | O_CREAT, 0600)), kind = MAP_PRIVATE | (is_view ? 0 : MAP_ANONYMOUS);
    EQ(write(file, "xx", 2), 2);
    EQ(write(OK(open("/proc/sys/vm/max_map_count", O_WRONLY)), "262144", 6), 6);
    char *area = OK(mmap(NULL, 2L * BYTES, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int nth = 0; nth < COUNT; nth++)
        pages[nth] = is_moved ? area + nth * PAGE : OK(mmap(NULL, PAGE, nth % 2 ? PROT_READ : RW, kind, file, 0));
    for (int nth = 0; nth < COUNT; nth += STEP) pages[nth][0] = nth % 101;
    pid_t child = OK(fork());
    if (is_moved && !child) {
        OK(mremap(area, BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, area + BYTES));
        for (int nth = 0; nth < COUNT; nth++) pages[nth] += BYTES;
    }
    sleep(10);
    struct sysinfo machine;
    OK(sysinfo(&machine));
    printf("%lu\n", machine.freeram);
    sleep(1);
    char plain = is_view ? 'x' : 0;
    for (int nth = 0; nth < COUNT; nth += 5 * STEP) {
        CHECK(pages[nth][0] == nth % 101 && pages[nth][1] == plain && pages[nth + 1][0] == plain);
        OK(madvise(pages[nth], PAGE, MADV_DONTNEED));
        EQ(pages[nth][0]++, plain);
    }
    if (child) CHECK(wait(&status) == child && !status);
}
