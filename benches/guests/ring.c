// Members wake in turn, one second apart, so the next timer is always another member's.
// Usage: ring INDEX MEMBERS ROUNDS [flush|tell]
// With "flush", each wake-up flushes a file, which a slow disk turns into a pace in real time.
// With "tell", each wake-up sends a datagram to the two members before it, so their hosts are the last to go idle.
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
    long index = atol(argv[1]), members = atol(argv[2]), rounds = atol(argv[3]);
    int flushes = argc > 4 && !strcmp(argv[4], "flush"), tells = argc > 4 && !strcmp(argv[4], "tell");
    int file = flushes ? open("/tmp/paced", O_CREAT | O_WRONLY, 0600) : -1;
    int udp = tells ? socket(AF_INET, SOCK_DGRAM, 0) : -1;
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (tells && bind(udp, (void *)&address, sizeof address)) return 3;
    for (long round = 1; round <= rounds; round++) {
        struct timespec due = {.tv_sec = round * members + index}, now;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
        clock_gettime(CLOCK_MONOTONIC, &now);
        if (now.tv_sec != due.tv_sec || now.tv_nsec > 100000000) return 1;
        if (flushes && (pwrite(file, "x", 1, 0) != 1 || fsync(file))) return 2;
        for (long back = 1; tells && back <= 2; back++) {
            address.sin_addr.s_addr = htonl(0x0a000001 + (index + members - back) % members);
            if (sendto(udp, "x", 1, 0, (void *)&address, sizeof address) != 1) return 3;
        }
    }
    return 0;
}
