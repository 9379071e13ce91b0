// usage: chatter MEMBERS UNTIL_MS GAP_US LATENCY_US CLOSE SLACK_US
// Sends datagrams to random members at random times, about GAP_US apart, and holds each clock reading, timer and arrival to
// the promises. The first CLOSE members have the base latency between them. Work may delay a thing by SLACK_US.
// It prints `got FROM SENT ARRIVED` for each datagram, with times as dates, and at last `sent COUNT`.
#include "../guest/check.h"
#include <arpa/inet.h>
#include <netdb.h>
#include <poll.h>

#define US 1000LL
enum { BASE_US = 250, JITTER_US = 50, FIRST_ADDRESS = 0x0a000001 };

static long long slack_ns, last_ns, date_offset_ns;

// The two clocks go forward, and keep their distance.
static long long reading_ns(void) {
    long long before = now_ns(CLOCK_MONOTONIC), date = now_ns(CLOCK_REALTIME), after = now_ns(CLOCK_MONOTONIC);
    if (!date_offset_ns) date_offset_ns = date - before;
    CHECK(last_ns <= before && before <= after);
    CHECK(before - slack_ns <= date - date_offset_ns && date - date_offset_ns <= after + slack_ns);
    return last_ns = after;
}

static struct sockaddr_in address_of(uint32_t host) {
    return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(9), .sin_addr = {htonl(host)}};
}

int main(int count, char **words) {
    EQ(count, 7);
    long long members = atoll(words[1]), until_ns = atoll(words[2]) * MS, gap_ns = atoll(words[3]) * US;
    long long far_ns = atoll(words[4]) * US, close = atoll(words[5]), sent = 0;
    slack_ns = atoll(words[6]) * US;
    char name[64];
    OK(gethostname(name, sizeof name));
    long long own = ntohl(*(uint32_t *)gethostbyname(name)->h_addr) - FIRST_ADDRESS;
    int link = OK(socket(AF_INET, SOCK_DGRAM, 0));
    struct sockaddr_in any = address_of(INADDR_ANY);
    OK(setsockopt(link, SOL_SOCKET, SO_TIMESTAMPNS, &(int){1}, sizeof(int)));
    OK(bind(link, (struct sockaddr *)&any, sizeof any));
    srandom(own + 1);

    // All are listening by then.
    long long due_ns = 200 * MS + random() % gap_ns, end_ns = until_ns + 100 * MS;
    for (long long now; (now = reading_ns()) < end_ns;) {
        long long wake_ns = due_ns < until_ns ? due_ns : end_ns;
        struct timespec wait = timespec_of(wake_ns > now ? wake_ns - now : 0);
        if (OK(ppoll(&(struct pollfd){link, POLLIN}, 1, &wait, NULL))) {
            long long sent_ns;
            struct sockaddr_in from;
            char control[CMSG_SPACE(sizeof(struct timespec))];
            struct msghdr message = {&from, sizeof from, &(struct iovec){&sent_ns, sizeof sent_ns}, 1, control, sizeof control};
            EQ(OK(recvmsg(link, &message, 0)), sizeof sent_ns);
            struct timespec *stamp = (struct timespec *)CMSG_DATA(CMSG_FIRSTHDR(&message));
            long long sender = ntohl(from.sin_addr.s_addr) - FIRST_ADDRESS, arrived_ns = stamp->tv_sec * SECOND + stamp->tv_nsec;
            long long late_ns = arrived_ns - sent_ns - (sender < close && own < close ? BASE_US * US : far_ns);
            if (late_ns < 0 || late_ns > JITTER_US * US + slack_ns) FAIL("a packet from %lld was %lld ns late", sender, late_ns);
            CHECK(arrived_ns <= now_ns(CLOCK_REALTIME));
            printf("got %lld %lld %lld\n", sender, sent_ns, arrived_ns);
            continue;
        }
        long long late_ns = reading_ns() - (wake_ns > now ? wake_ns : now);
        if (late_ns < 0 || late_ns > slack_ns) FAIL("a timer was %lld ns late", late_ns);
        if (due_ns < until_ns) {
            // Half of the close members' packets stay among them.
            long long among = own < close && random() % 2 ? close : members;
            struct sockaddr_in to = address_of(FIRST_ADDRESS + (own + 1 + random() % (among - 1)) % among);
            long long date_ns = now_ns(CLOCK_REALTIME);
            EQ(sendto(link, &date_ns, sizeof date_ns, 0, (struct sockaddr *)&to, sizeof to), sizeof date_ns);
            sent++, due_ns += random() % (2 * gap_ns);
        }
    }
    printf("sent %lld\n", sent);
}
