// What senders see of a link with a small MTU on their way, with its ICMP errors and without.
#include "netfilter.h"
#include <netinet/tcp.h>

static char data[20000];

static int option(int fd, int level, int name) {
    int value;
    OK(getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}));
    return value;
}

static int opened(int namespace, int kind, const char *ip) {
    int fd;
    IN(namespace, fd = OK(socket(family_of(ip), kind, 0)));
    OK(setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){3}, sizeof(struct timeval)));
    return fd;
}

// The receiver's own link is wide, so only the router knows of the narrow one.
static int pair_up(int from, int kind, const char *ip, int *receiver) {
    static int port = 7000;
    struct addrinfo *to = endpoint(ip, ++port);
    int sender = opened(pods[from], kind, ip);
    *receiver = opened(pods[2], kind, ip);
    OK(bind(*receiver, to->ai_addr, to->ai_addrlen));
    if (kind == TCP) OK(listen(*receiver, 1));
    OK(connect(sender, to->ai_addr, to->ai_addrlen));
    if (kind == TCP) *receiver = OK(accept(*receiver, NULL, NULL));
    return sender;
}

static int path_mtu(int fd, const char *ip) {
    return family_of(ip) == AF_INET ? option(fd, SOL_IP, IP_MTU) : option(fd, SOL_IPV6, IPV6_MTU);
}

static void stream(int from, const char *ip, int bytes) {
    int receiver, sender = pair_up(from, TCP, ip, &receiver);
    EQ(write(sender, data, bytes), bytes);
    long got = recv(receiver, data, bytes, MSG_WAITALL);
    printf("%s: %ld of %d bytes, segments of %d, MTU %d\n", ip, got, bytes, option(sender, SOL_TCP, TCP_MAXSEG), path_mtu(sender, ip));
}

static void datagrams(int from, const char *ip, int bytes, int discovery) {
    int receiver, sender = pair_up(from, UDP, ip, &receiver);
    int is_v4 = family_of(ip) == AF_INET;
    OK(setsockopt(sender, is_v4 ? SOL_IP : SOL_IPV6, is_v4 ? IP_MTU_DISCOVER : IPV6_MTU_DISCOVER, &discovery, sizeof discovery));
    for (int nth = 0; nth < 2; nth++) {
        const char *sent = write(sender, data, bytes) < 0 ? strerror(errno) : "sent";
        long got = read(receiver, data, sizeof data);
        int error = option(sender, SOL_SOCKET, SO_ERROR);
        printf("%s, discovery %d: %s, %ld of %d bytes, error %d, MTU %d\n", ip, discovery, sent, got, bytes, error, path_mtu(sender, ip));
    }
}

static void with_no_errors(void) {
    nft("add table inet hole; add chain inet hole out { type filter hook output priority 0; };"
        "add rule inet hole out icmp type destination-unreachable drop; add rule inet hole out icmpv6 type packet-too-big drop");
    stream(0, "10.9.2.2", 1348), stream(0, "10.9.2.2", 1349), stream(0, "fd09:2::2", 1328), stream(0, "fd09:2::2", 1329);
    datagrams(0, "10.9.2.2", 1372, IP_PMTUDISC_WANT), datagrams(0, "10.9.2.2", 1373, IP_PMTUDISC_WANT);
    datagrams(0, "10.9.2.2", 1373, IP_PMTUDISC_DONT), datagrams(0, "10.9.2.2", 3000, IP_PMTUDISC_WANT);
    nft("delete table inet hole");
}

static void datagrams_find_the_path(void) {
    datagrams(1, "10.9.2.2", 1400, IP_PMTUDISC_WANT), datagrams(1, "10.9.2.2", 1400, IP_PMTUDISC_DO);
    datagrams(1, "fd09:2::2", 1400, IP_PMTUDISC_WANT), datagrams(1, "fd09:2::2", 1400, IP_PMTUDISC_DO);
}

static void streams_find_the_path(void) {
    stream(0, "10.9.2.2", 20000), stream(0, "fd09:2::2", 20000), stream(0, "10.9.2.2", 1);
}

int main(void) {
    build_router();
    OK(set("pod2", IFLA_MTU, 1400));
    RUN(with_no_errors);
    RUN(datagrams_find_the_path);
    RUN(streams_find_the_path);
}
