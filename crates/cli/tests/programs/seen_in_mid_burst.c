// A child looks at its parent, and changes a file under it, while the parent computes with no calls.
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char **words) {
    int input = open("/input", O_CREAT | O_RDWR, 0600), output = open("/output", O_CREAT | O_RDWR, 0600);
    assert(write(input, "a", 1) == 1 && ftruncate(output, 1) == 0 && fsync(output) == 0);
    volatile char *told = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, input, 0), *title = words[0];
    volatile char *stored = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, output, 0);
    if (!fork()) {
        char path[32], seen;
        sprintf(path, "/proc/%d/cmdline", getppid());
        for (int look = 0; look < 5; look++) {
            usleep(10000);
            assert(read(open(path, O_RDONLY), &seen, 1) == 1);
            printf("%d\n", seen);
        }
        fflush(stdout);
        return pwrite(input, "b", 1, 0) != 1;
    }
    long rounds = 0;
    for (*stored = 1; *told == 'a'; rounds++) *title = rounds;
    struct stat status;
    fstat(output, &status);
    printf("%ld rounds since %ld\n", rounds, status.st_mtim.tv_nsec);
}
