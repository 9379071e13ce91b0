// Network namespaces, and packets through veth pairs, bridges and routers.
#include "netlink.h"
#include <linux/errqueue.h>
#include <sys/ioctl.h>
#include <sys/un.h>

// A socket address with one port, as the two arguments of a call.
#define AT(ip) at(ip), sizeof(struct sockaddr_in6)

static struct sockaddr *at(const char *ip) {
    static struct sockaddr_in6 address;
    address = (struct sockaddr_in6){family_of(ip), htons(7)};
    EQ(inet_pton(family_of(ip), ip, family_of(ip) == AF_INET ? (void *)&address.sin6_flowinfo : &address.sin6_addr), 1);
    return (void *)&address;
}

static int bound(int kind, const char *ip) {
    int fd = OK(socket(family_of(ip), kind, 0));
    OK(setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
    OK(bind(fd, AT(ip)));
    if (kind == SOCK_STREAM) OK(listen(fd, 8));
    return fd;
}

static int dial(int kind, const char *ip) {
    int fd = OK(socket(family_of(ip), kind, 0));
    OK(setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){10}, sizeof(struct timeval)));
    return connect(fd, AT(ip)) ? close(fd), -1 : fd;
}

// A megabyte gets from a namespace to a listener, which sees it come from `source`.
static void reaches(int namespace, const char *ip, int listener, const char *source) {
    static char data[1 << 20];
    struct sockaddr_in6 peer;
    socklen_t len = sizeof peer;
    char seen[64];
    pid_t client = CHILD(OK(setns(namespace, 0)); int fd = OK(dial(SOCK_STREAM, ip)); EQ(write(fd, data, sizeof data), sizeof data));
    int fd = OK(accept(listener, (void *)&peer, &len));
    EQ(recv(fd, data, sizeof data, MSG_WAITALL), sizeof data);
    inet_ntop(peer.sin6_family, peer.sin6_family == AF_INET ? (void *)&peer.sin6_flowinfo : &peer.sin6_addr, seen, sizeof seen);
    if (strcmp(seen, source)) FAIL("it came from %s, not %s", seen, source);
    EQ(wait_status(client), 0);
    close(fd);
}

static void a_new_namespace_is_cut_off(void) {
    struct sockaddr_un name = {AF_UNIX, "\0name"};
    int outer = bound(SOCK_STREAM, "0.0.0.0"), earlier = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(bind(OK(socket(AF_UNIX, SOCK_DGRAM, 0)), (void *)&name, sizeof name));
    OK(unshare(CLONE_NEWNET));
    EQ(if_nameindex()[1].if_index, 0);
    FAILS(dial(SOCK_STREAM, "127.0.0.1"), ENETUNREACH), FAILS(dial(SOCK_DGRAM, "10.0.0.1"), ENETUNREACH);
    FAILS(connect(OK(socket(AF_UNIX, SOCK_DGRAM, 0)), (void *)&name, sizeof name), ECONNREFUSED);
    OK(ioctl(OK(socket(AF_INET, SOCK_DGRAM, 0)), SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = IFF_UP}));
    FAILS(dial(SOCK_STREAM, "127.0.0.1"), ECONNREFUSED), FAILS(dial(SOCK_STREAM, "::1"), ECONNREFUSED);
    CHECK(!strstr(get("/proc/net/tcp"), ":0007") && strstr(get("/proc/1/net/tcp"), ":0007"));
    // A socket stays in the namespace that it was made in.
    OK(connect(earlier, AT("127.0.0.1")));
    OK(accept(outer, NULL, NULL));
    FAILS(socket(AF_INET, SOCK_DGRAM, IPPROTO_ICMP), EACCES);
    PUT("/proc/sys/net/ipv4/ping_group_range", "0 2000"), PUT("/proc/sys/net/ipv4/ip_unprivileged_port_start", "0");
    OK(setuid(1000));
    OK(socket(AF_INET, SOCK_DGRAM, IPPROTO_ICMP));
    bound(SOCK_STREAM, "127.0.0.1");
    FAILS(set_up("lo", 0), EPERM);
}

// The error, ICMP type and reporter that a datagram with this hop limit brings back.
static const char *bounce(const char *ip, int hop_limit) {
    int fd = OK(dial(SOCK_DGRAM, ip));
    char room[256];
    struct msghdr message = {.msg_control = room, .msg_controllen = sizeof room};
    OK(setsockopt(fd, SOL_IP, IP_RECVERR, &(int){1}, sizeof(int))), OK(setsockopt(fd, SOL_IP, IP_TTL, &hop_limit, sizeof(int)));
    OK(write(fd, "", 1));
    EQ(poll(&(struct pollfd){fd}, 1, 5000), 1);
    OK(recvmsg(fd, &message, MSG_ERRQUEUE));
    struct sock_extended_err *error = (void *)CMSG_DATA(CMSG_FIRSTHDR(&message));
    return format("%d %d %s", error->ee_errno, error->ee_type, inet_ntoa(((struct sockaddr_in *)SO_EE_OFFENDER(error))->sin_addr));
}

// As the `ptp` plugin sets pods up: both ends at the router have the one address.
static void a_router_forwards_between_pairs(void) {
    int pods[2], listeners[2], router = new_namespace();
    OK(setns(router, 0)), OK(set_up("lo", 1));
    // Linux would otherwise hold back some of the errors that follow each other here.
    put("/proc/sys/net/ipv4/icmp_ratemask", "0");
    for (int index = 0; index < 2; index++) {
        const char *name = format("pod%d", index), *own = format("10.9.0.%d", index + 2);
        pods[index] = add_pod(name, own, 24);
        IN(pods[index], OK(route(RTM_DELROUTE, 0, 0, "10.9.0.0", 24, NULL, "eth0")); OK(add_route("10.9.0.1", 32, NULL, "eth0"));
           OK(add_route("0.0.0.0", 0, "10.9.0.1", NULL)); listeners[index] = bound(SOCK_STREAM, own));
        OK(address(RTM_NEWADDR, name, "10.9.0.1", 32)), OK(add_route(own, 32, NULL, name));
    }
    reaches(router, "10.9.0.3", listeners[1], "10.9.0.1");
    IN(pods[0], FAILS(dial(SOCK_STREAM, "10.9.0.3"), EINPROGRESS));
    PUT("/proc/sys/net/ipv4/ip_forward", "1");
    reaches(pods[0], "10.9.0.3", listeners[1], "10.9.0.2");
    OK(route(RTM_NEWROUTE, NEW, RTN_BLACKHOLE, "10.8.0.0", 16, NULL, NULL));
    FAILS(dial(SOCK_STREAM, "10.8.0.1"), EINVAL);
    IN(pods[0], READS("/proc/sys/net/ipv4/ip_forward", "0\n");
       puts(bounce("10.9.0.3", 2)); puts(bounce("10.9.0.3", 1)); puts(bounce("10.7.0.1", 9));
       FAILS(dial(SOCK_STREAM, "10.8.0.1"), EINPROGRESS); FAILS(dial(SOCK_STREAM, "10.7.0.1"), ENETUNREACH));

    // A connection outlasts a cut link.
    int client, server;
    char byte;
    IN(pods[0], client = OK(dial(SOCK_STREAM, "10.9.0.3")));
    server = OK(accept(listeners[1], NULL, NULL));
    OK(set_up("pod1", 0)), OK(write(client, "x", 1));
    EQ(poll(&(struct pollfd){server, POLLIN}, 1, 1000), 0);
    OK(set_up("pod1", 1)), OK(add_route("10.9.0.3", 32, NULL, "pod1"));
    EQ(read(server, &byte, 1), 1);
}

// As the `bridge` plugin sets pods up.
static void a_bridge_joins_its_ports(void) {
    int pods[3], hearers[3], listener, node = new_namespace();
    OK(setns(node, 0)), OK(set_up("lo", 1));
    OK(add_bridge("cni0")), OK(set_up("cni0", 1));
    OK(address(RTM_NEWADDR, "cni0", "10.9.0.1", 24)), OK(address(RTM_NEWADDR, "cni0", "fd09::1", 64));
    for (int index = 0; index < 3; index++) {
        pods[index] = add_pod(format("pod%d", index), format("10.9.0.%d", index + 2), 24);
        IN(pods[index], OK(address(RTM_NEWADDR, "eth0", format("fd09::%d", index + 2), 64)); hearers[index] = bound(SOCK_DGRAM, "0.0.0.0"));
        if (index < 2) OK(set(format("pod%d", index), IFLA_MASTER, if_nametoindex("cni0")));
    }
    // Linux takes up to a second to act on a new carrier.
    sleep_ms(2000);
    IN(pods[1], listener = bound(SOCK_STREAM, "::"));
    reaches(pods[0], "10.9.0.3", listener, "::ffff:10.9.0.2");
    reaches(pods[0], "fd09::3", listener, "fd09::2");
    reaches(node, "10.9.0.3", listener, "::ffff:10.9.0.1");
    reaches(pods[1], "10.9.0.1", bound(SOCK_STREAM, "10.9.0.1"), "10.9.0.3");

    int shouter = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(setsockopt(shouter, SOL_SOCKET, SO_BROADCAST, &(int){1}, sizeof(int)));
    OK(sendto(shouter, "", 1, 0, AT("10.9.0.255")));
    for (int index = 0; index < 3; index++) EQ(poll(&(struct pollfd){hearers[index], POLLIN}, 1, 100), index < 2);

    long long start_ns = now_ns(CLOCK_MONOTONIC);
    FAILS(dial(SOCK_STREAM, "10.9.0.4"), EHOSTUNREACH);
    EQ((now_ns(CLOCK_MONOTONIC) - start_ns + SECOND / 2) / SECOND, 3);
    int mtu;
    OK(set("cni0", IFLA_MTU, 1400));
    OK(getsockopt(OK(dial(SOCK_DGRAM, "10.9.0.2")), SOL_IP, IP_MTU, &mtu, &(socklen_t){sizeof mtu}));
    EQ(mtu, 1400);
}

// Waits for a notification of this kind, about this link if it is about one.
static void await(int listener, int kind, int index) {
    char room[8192];
    struct nlmsghdr *message = (void *)room;
    do EQ(poll(&(struct pollfd){listener, POLLIN}, 1, 5000), 1), OK(recv(listener, room, sizeof room, 0));
    while (message->nlmsg_type != kind || (index && ((struct ifinfomsg *)NLMSG_DATA(message))->ifi_index != index));
}

static void links_go_with_their_namespace_and_listeners_hear_of_it(void) {
    OK(unshare(CLONE_NEWNET));
    int listener = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
    OK(bind(listener, (void *)&(struct sockaddr_nl){AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR}, sizeof(struct sockaddr_nl)));
    OK(setsockopt(listener, SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, &(int){RTNLGRP_IPV4_ROUTE}, sizeof(int)));
    int pod = add_pod("pod", "10.9.0.2", 24), index = if_nametoindex("pod"), held;
    await(listener, RTM_NEWLINK, index);
    OK(address(RTM_NEWADDR, "pod", "10.9.0.1", 24));
    await(listener, RTM_NEWADDR, index), await(listener, RTM_NEWROUTE, 0);
    IN(pod, held = bound(SOCK_DGRAM, "10.9.0.2"));
    close(pod);
    sleep_ms(500);
    EQ(if_nametoindex("pod"), index);
    close(held);
    await(listener, RTM_DELADDR, index), await(listener, RTM_DELLINK, index);
}

int main(void) {
    RUN_APART(a_new_namespace_is_cut_off);
    RUN_APART(a_router_forwards_between_pairs);
    RUN_APART(a_bridge_joins_its_ports);
    RUN_APART(links_go_with_their_namespace_and_listeners_hear_of_it);
}
