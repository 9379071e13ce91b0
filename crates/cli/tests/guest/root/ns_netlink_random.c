// Random changes to links, addresses and routes. Each outcome and the tables are printed, for the two kernels to be compared.
#include "netlink.h"

#define FIRST(first, ...) first
#define ANY(...) ({ __typeof__(FIRST(__VA_ARGS__) + 0) choices_[] = {__VA_ARGS__}; choices_[random() % (sizeof choices_ / sizeof *choices_)]; })

static const char *dotted(void *ip) { return ip ? format("%s", inet_ntoa(*(struct in_addr *)ip)) : "-"; }

static int or_zero(int *value) { return value ? *value : 0; }

static void show_link(struct nlmsghdr *message) {
    struct ifinfomsg *link = NLMSG_DATA(message);
    printf(" %s#%d/%x/%d/%d", (char *)find(message, sizeof *link, IFLA_IFNAME), link->ifi_index, link->ifi_flags & (IFF_UP | IFF_BROADCAST),
           or_zero(find(message, sizeof *link, IFLA_MASTER)), or_zero(find(message, sizeof *link, IFLA_LINK)));
}

// The order of addresses differs, so this sums them.
static unsigned sum;

static void add_up(struct nlmsghdr *message) {
    struct ifaddrmsg *own = NLMSG_DATA(message);
    sum += (or_zero(find(message, sizeof *own, IFA_LOCAL)) + own->ifa_prefixlen) * (own->ifa_index * 2 + 1);
}

static void show_route(struct nlmsghdr *message) {
    struct rtmsg *way = NLMSG_DATA(message);
    if (way->rtm_table != RT_TABLE_MAIN) return;
    printf(" %d:%s/%d>%s@%d<%s", way->rtm_type, dotted(find(message, sizeof *way, RTA_DST)), way->rtm_dst_len,
           dotted(find(message, sizeof *way, RTA_GATEWAY)), or_zero(find(message, sizeof *way, RTA_OIF)),
           dotted(find(message, sizeof *way, RTA_PREFSRC)));
}

static void list(int kind, int family, void (*each)(struct nlmsghdr *)) {
    begin(kind, NLM_F_DUMP, &(struct ifinfomsg){family}, sizeof(struct ifinfomsg));
    OK(ask(each));
}

static int change(int other_namespace) {
    const char *link = ANY("a", "b", "c", "d"), *other = ANY("a", "b", "c", "d");
    const char *own = format("10.%d.0.%d", link[0] - 'a', ANY(1, 2)), *gateway = format("10.%d.0.9", other[0] - 'a');
    const char *to = ANY("0.0.0.0", "10.1.0.0", "10.7.0.0", "10.7.0.0");
    int action = random() % 20, prefix = to[0] == '0' ? 0 : ANY(16, 24), flags = ANY(NEW, NEW, NLM_F_CREATE, NLM_F_CREATE | NLM_F_REPLACE);
    printf("%d %s %s %s %s/%d %x", action, link, other, own, to, prefix, flags);
    if (action > 2 && !if_nametoindex(link)) return errno = 0;
    switch (action) {
    case 0: return add_bridge(link);
    case 1: case 2: return link[0] == other[0] || if_nametoindex(other) ? 0 : add_pair(link, other, -1);
    case 3: return random() % 3 ? set(link, IFLA_MTU, ANY(10, 1400, 70000)) : delete_link(link);
    case 4: return set(link, IFLA_NET_NS_FD, random() % 3 ? 0 : other_namespace);
    case 5: return set(link, IFLA_MASTER, if_nametoindex(other));
    case 6: case 7: case 8: case 9: return set_up(link, action > 6);
    case 10: case 11: case 12: return address(RTM_NEWADDR, link, own, ANY(24, 24, 32));
    case 13: return address(RTM_DELADDR, link, own, 24);
    case 14: return route(RTM_NEWROUTE, flags, RTN_UNICAST, to, prefix, NULL, link);
    case 15: case 16: return route(RTM_NEWROUTE, flags, RTN_UNICAST, to, prefix, gateway, NULL);
    case 17: return route(RTM_NEWROUTE, flags, ANY(RTN_BLACKHOLE, RTN_UNREACHABLE), "10.6.0.0", ANY(8, 16), NULL, NULL);
    default: return route(RTM_DELROUTE, 0, 0, to, prefix, NULL, action == 18 ? link : NULL);
    }
}

int main(void) {
    for (int round = 0; round < 12; round++) {
        OK(unshare(CLONE_NEWNET));
        // Distributions set this, and a guest has no other way.
        put("/proc/sys/net/ipv4/conf/all/promote_secondaries", "1");
        OK(set_up("lo", 1));
        int elsewhere = new_namespace();
        for (int step = 0; step < 120; step++) {
            printf(": %d", change(elsewhere) ? errno : 0);
            sum = 0;
            list(RTM_GETLINK, AF_UNSPEC, show_link), list(RTM_GETADDR, AF_INET, add_up), list(RTM_GETROUTE, AF_INET, show_route);
            printf(" %x\n", sum);
        }
    }
}
