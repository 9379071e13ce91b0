// A child counts for ever in a mapped file. Its parent reads the count meanwhile, and the next boot reads what was left.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    int file = open("/count", O_RDWR | O_CREAT, 0600);
    long count = 0;
    if (read(file, &count, sizeof count) > 0) return printf("%ld was left\n", count) < 0;
    if (ftruncate(file, sizeof count)) return 1;
    if (!fork()) {
        volatile long *mapped = mmap(NULL, sizeof count, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        for (;;) *mapped += 1000003;
    }
    usleep(40000);
    if (read(file, &count, sizeof count) > 0) dprintf(1, "%ld so far\n", count);
    return pause();
}
