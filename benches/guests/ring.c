// Members wake in turn, one second apart, so the next timer is always another member's.
// Usage: ring INDEX MEMBERS ROUNDS [flush]
// With "flush", each wake-up flushes a file, which a slow disk turns into a pace in real time.
#include <fcntl.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
    long index = atol(argv[1]), members = atol(argv[2]), rounds = atol(argv[3]);
    int file = argc > 4 ? open("/tmp/paced", O_CREAT | O_WRONLY, 0600) : -1;
    for (long round = 1; round <= rounds; round++) {
        struct timespec due = {.tv_sec = round * members + index}, now;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
        clock_gettime(CLOCK_MONOTONIC, &now);
        if (now.tv_sec != due.tv_sec || now.tv_nsec > 100000000) return 1;
        if (argc > 4 && (pwrite(file, "x", 1, 0) != 1 || fsync(file))) return 2;
    }
    return 0;
}
