// The ways to list interfaces agree on loopback.
#include "sockets.h"
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>

static void netlink(void) {
    struct ifaddrs *all;
    int found = 0;
    OK(getifaddrs(&all));
    for (struct ifaddrs *each = all; each; each = each->ifa_next) {
        if (strcmp(each->ifa_name, "lo")) continue;
        EQ(each->ifa_flags & (IFF_UP | IFF_LOOPBACK), IFF_UP | IFF_LOOPBACK);
        Address v4 = address_of("127.0.0.1", 0), v6 = address_of("::1", 0), mask = address_of("255.0.0.0", 0);
        found += !memcmp(each->ifa_addr, &v4.any, v4.len) && !memcmp(each->ifa_netmask, &mask.any, mask.len);
        found += each->ifa_addr->sa_family == AF_INET6 && !memcmp(each->ifa_addr, &v6.any, v6.len);
    }
    EQ(found, 2);
    EQ(if_nameindex()->if_index, 1);
}

static void ioctls(void) {
    int fd = OK(socket(AF_INET, SOCK_DGRAM, 0));
    char name[IF_NAMESIZE];
    EQ(if_nametoindex("lo"), 1);
    EQ(if_nametoindex("absent0"), 0);
    CHECK(!strcmp(if_indextoname(1, name), "lo"));
    struct ifreq requests[64];
    struct ifconf list = {sizeof requests, {.ifcu_req = requests}};
    OK(ioctl(fd, SIOCGIFCONF, &list));
    Address v4 = address_of("127.0.0.1", 0);
    CHECK(!strcmp(requests->ifr_name, "lo") && !memcmp(&requests->ifr_addr, &v4.any, v4.len));
    OK(ioctl(fd, SIOCGIFMTU, requests));
    EQ(requests->ifr_mtu, 65536);
    struct ethtool_cmd speed = {ETHTOOL_GSET};
    FAILS(ioctl(fd, SIOCETHTOOL, &(struct ifreq){.ifr_name = "lo", .ifr_data = (void *)&speed}), EOPNOTSUPP);
    FAILS(ioctl(fd, SIOCETHTOOL, &(struct ifreq){.ifr_name = "absent0", .ifr_data = (void *)&speed}), ENODEV);
}

static void proc_lists_a_listener(void) {
    char line[512], wanted[64];
    sprintf(wanted, ": 0100007F:%04X 00000000:0000 0A ", port_of(listening(SOCK_STREAM, address_of("127.0.0.1", 0))));
    FILE *table = fopen("/proc/net/tcp", "r");
    do CHECK(table && fgets(line, sizeof line, table)); while (!strstr(line, wanted));
}

int main(void) {
    RUN(netlink);
    RUN(ioctls);
    RUN(proc_lists_a_listener);
}
