// Appends 20,000 small functions, and calls each at once. It prints the microseconds of its quickest round.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

int main(void) {
    clock_t least = 1L << 60;
    for (int round = 0; round < 10; round++) {
        char *code = mmap(NULL, 20000 * 32, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        clock_t began = clock();
        for (int nth = 0; nth < 20000; nth++) ((void (*)(void))memset(code + nth * 32, 0xc3, 1))();
        clock_t took = clock() - began;
        if (took < least) least = took;
    }
    printf("%ld", least);
}
