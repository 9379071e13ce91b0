// Links count what they carry, and netlink and /proc/net/dev agree on it.
#include "netlink.h"
#include <linux/if_link.h>

enum { COUNT = 10, BYTES = 1000, HEADERS = 14 + 20 + 8 };

static struct rtnl_link_stats64 found;

static void take(struct nlmsghdr *message) {
    struct rtnl_link_stats64 *wide = find(message, sizeof(struct ifinfomsg), IFLA_STATS64);
    struct rtnl_link_stats *narrow = find(message, sizeof(struct ifinfomsg), IFLA_STATS);
    CHECK(wide && narrow);
    memcpy(&found, wide, 4 * sizeof(__u64));
    EQ(narrow->tx_bytes, found.tx_bytes);
}

static struct rtnl_link_stats64 counters(const char *name) {
    begin_link(RTM_GETLINK, 0, name, -1), OK(ask(take));
    unsigned long long in_bytes, out_bytes;
    const char *line = strstr(get("/proc/thread-self/net/dev"), format("%s:", name));
    EQ(sscanf(strchr(line, ':') + 1, "%llu %*u %*u %*u %*u %*u %*u %*u %llu", &in_bytes, &out_bytes), 2);
    EQ(in_bytes, found.rx_bytes), EQ(out_bytes, found.tx_bytes);
    return found;
}

static void exchange(int from, int to, const char *ip, int count) {
    struct sockaddr_in address = {AF_INET, htons(7), {inet_addr(ip)}};
    static char bytes[BYTES];
    while (count--) OK(sendto(from, bytes, BYTES, 0, (void *)&address, sizeof address)), EQ(OK(recv(to, bytes, BYTES, 0)), BYTES);
}

static int bound(void) {
    int fd = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(bind(fd, (void *)&(struct sockaddr_in){AF_INET, htons(7)}, sizeof(struct sockaddr_in)));
    return fd;
}

static void without_ipv6(void) { PUT("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1"); }

static void a_pair_counts_each_way_apart(void) {
    OK(unshare(CLONE_NEWNET)), without_ipv6();
    int own = OK(open("/proc/self/ns/net", O_RDONLY)), peer = new_namespace(), from = bound();
    OK(setns(peer, 0)), without_ipv6(), OK(setns(own, 0));
    OK(add_pair("near", "far", peer)), OK(set_up("near", 1)), OK(address(RTM_NEWADDR, "near", "10.9.0.1", 24));
    OK(setns(peer, 0)), OK(set_up("far", 1)), OK(address(RTM_NEWADDR, "far", "10.9.0.2", 24));
    int to = bound();
    // Linux first asks who has the address.
    exchange(from, to, "10.9.0.2", 1);
    struct rtnl_link_stats64 far = counters("far");
    OK(setns(own, 0));
    struct rtnl_link_stats64 near = counters("near");
    exchange(from, to, "10.9.0.2", COUNT);
    EQ(counters("near").tx_packets - near.tx_packets, COUNT), EQ(found.rx_packets, near.rx_packets);
    EQ(found.tx_bytes - near.tx_bytes, COUNT * (BYTES + HEADERS));
    OK(setns(peer, 0));
    EQ(counters("far").rx_bytes - far.rx_bytes, COUNT * (BYTES + HEADERS)), EQ(found.tx_packets, far.tx_packets);
}

static void loopback_counts_a_packet_both_ways(void) {
    OK(unshare(CLONE_NEWNET)), OK(set_up("lo", 1));
    int fd = bound();
    exchange(fd, fd, "127.0.0.1", COUNT);
    EQ(counters("lo").tx_packets, COUNT), EQ(found.rx_packets, COUNT);
    printf("%llu %llu\n", found.rx_bytes, found.tx_bytes);
}

int main(void) {
    RUN_APART(a_pair_counts_each_way_apart);
    RUN_APART(loopback_counts_a_packet_both_ways);
}
