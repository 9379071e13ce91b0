// Holds every packet that is routed to the TUN device `delay` for a fixed time, and then gives it back to the host.
// Usage: delay MICROSECONDS. It spins, since a timer would add a wake-up to each delay, so give it a core of its own.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define HELD 4096
static struct { long due_ns, length; char bytes[1 << 16]; } held[HELD];

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

int main(int argc, char **argv) {
    struct ifreq device = {.ifr_name = "delay", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (argc != 2 || ioctl(tun, TUNSETIFF, &device)) return perror("delay"), 1;
    for (long delay_ns = 1000 * atol(argv[1]), taken = 0, given = 0;;) {
        typeof(&held[0]) newest = &held[taken % HELD], oldest = &held[given % HELD];
        if (taken - given < HELD && (newest->length = read(tun, newest->bytes, sizeof newest->bytes)) > 0) {
            newest->due_ns = now_ns() + delay_ns;
            taken++;
        }
        if (given < taken && oldest->due_ns <= now_ns()) {
            if (write(tun, oldest->bytes, oldest->length) < 0) return perror("delay"), 1;
            given++;
        }
    }
}
