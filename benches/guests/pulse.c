/* Wakes on every 10 ms of the shared date, computes for about 100 us, and sends a stamp to the member argv[1].
 * It prints how late its timers and its packets were, in nanoseconds of cluster time: the least, median, p99 and most. */
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { ROUNDS = 1000, PERIOD_NS = 10000000, BURST_STEPS = 45000 };

static long date_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

static int rising(const void *a, const void *b) { return (*(const long *)a > *(const long *)b) - (*(const long *)a < *(const long *)b); }

static void summarize(const char *what, long *late_ns, int count) {
    qsort(late_ns, count, sizeof *late_ns, rising);
    printf("%s %ld %ld %ld %ld\n", what, late_ns[0], late_ns[count / 2], late_ns[count * 99 / 100], late_ns[count - 1]);
}

int main(int argc, char **argv) {
    struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM, .ai_flags = AI_PASSIVE}, *own, *peer;
    if (argc != 2 || getaddrinfo(NULL, "7000", &hints, &own) || getaddrinfo(argv[1], "7000", &hints, &peer))
        return 1;
    int line = socket(AF_INET, SOCK_DGRAM, 0), timer = timerfd_create(CLOCK_REALTIME, 0);
    struct itimerspec pulse = {{0, PERIOD_NS}, {date_ns() / 1000000000 + 2, 0}};
    if (bind(line, own->ai_addr, own->ai_addrlen) || timerfd_settime(timer, TFD_TIMER_ABSTIME, &pulse, NULL))
        return 1;
    static long timers_ns[ROUNDS], packets_ns[ROUNDS];
    struct pollfd waits[] = {{timer, POLLIN, 0}, {line, POLLIN, 0}};
    int timers = 0, packets = 0;
    for (long due_ns = pulse.it_value.tv_sec * 1000000000L, word; timers < ROUNDS && poll(waits, 2, -1) > 0;) {
        if (waits[0].revents && read(timer, &word, sizeof word) > 0) {
            timers_ns[timers++] = date_ns() - due_ns;
            due_ns += word * PERIOD_NS;
            for (volatile int step = 0; step < BURST_STEPS; step++) {}
            word = date_ns();
            sendto(line, &word, sizeof word, 0, peer->ai_addr, peer->ai_addrlen);
        } else if (read(line, &word, sizeof word) > 0 && packets < ROUNDS) {
            packets_ns[packets++] = date_ns() - word;
        }
    }
    summarize("timers", timers_ns, timers);
    summarize("packets", packets_ns, packets);
}
