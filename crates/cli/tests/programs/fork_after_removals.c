// The holes that removed files leave in the kernel's heap slow no later call.

#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static double quickest_fork_ms(void) {
    double least_ms = 1e9;
    for (int round = 0; round < 5; round++) {
        double began_ms = now_ms();
        if (!fork()) _exit(0);
        wait(NULL);
        double took_ms = now_ms() - began_ms;
        if (took_ms < least_ms) least_ms = took_ms;
    }
    return least_ms;
}

int main(void) {
    char name[32];
    for (int nth = 0; nth < 15000; nth++) sprintf(name, "/srv/%d", nth), close(creat(name, 0600));
    sleep(10);
    for (int nth = 0; nth < 15000; nth++) sprintf(name, "/srv/%d", nth), unlink(name);
    for (int nth = 0; nth < 2000; nth++)
        mmap(NULL, 4096, nth % 2 ? PROT_READ : PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    double before_ms = quickest_fork_ms();
    // The journal holds the files until it commits.
    sleep(600);
    double after_ms = quickest_fork_ms();
    printf("%.1f ms, and then %.1f ms\n", before_ms, after_ms);
    return after_ms > 8 * before_ms;
}
