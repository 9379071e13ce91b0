// UDP over loopback.
#include "sockets.h"

static const char *loopback;
static char buffer[70000];

static int fresh(void) { return bound(SOCK_DGRAM, address_of(loopback, 0)); }

static void boundaries_and_senders(void) {
    int receiver = fresh(), sender = connected(SOCK_DGRAM, name_of(receiver));
    EQ(events(receiver), POLLOUT);
    FAILS(write(receiver, "x", 1), EDESTADDRREQ);
    WRITES(sender, "first");
    EQ(send(sender, "", 0, 0), 0);
    WRITES(sender, "third");
    Address from = {.len = sizeof from.local};
    EQ(recvfrom(receiver, buffer, 2, MSG_PEEK | MSG_TRUNC, &from.any, &from.len), 5);
    CHECK(same(from, name_of(sender)));
    EQ(readable_bytes(receiver), 5);
    struct msghdr message = {.msg_iov = &(struct iovec){buffer, 2}, .msg_iovlen = 1};
    EQ(recvmsg(receiver, &message, 0), 2);
    EQ(message.msg_flags, MSG_TRUNC);
    READS(receiver, "");
    READS(receiver, "third");
    EQ(write(sender, buffer, 65507), 65507);
    EQ(read(receiver, buffer, sizeof buffer), 65507);
    FAILS(write(sender, buffer, 65528), EMSGSIZE);
    FAILS(listen(receiver, 1), EOPNOTSUPP);
}

static void a_connected_socket_hears_only_its_peer(void) {
    int a = fresh(), b = connected(SOCK_DGRAM, name_of(a)), stranger = connected(SOCK_DGRAM, name_of(a));
    OK(connect_to(a, name_of(b)));
    WRITES(stranger, "no");
    FAILS(read(stranger, buffer, 1), ECONNREFUSED);
    WRITES(b, "yes");
    READS(a, "yes");
    OK(connect(b, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)));
    FAILS(write(b, "x", 1), EDESTADDRREQ);
}

static void refusals(void) {
    int gone = fresh(), sender = connected(SOCK_DGRAM, name_of(gone)), unconnected = fresh();
    Address to = name_of(gone);
    OK(connect_to(gone, name_of(fresh())));
    WRITES(sender, "x");
    await(sender, POLLERR);
    FAILS(write(sender, "x", 1), ECONNREFUSED);
    EQ(events(sender), POLLOUT);
    EQ(sendto(unconnected, "x", 1, 0, &to.any, to.len), 1);
    FAILS(recv(unconnected, buffer, 1, MSG_DONTWAIT), EAGAIN);
}

static void several_at_once(void) {
    int receiver = fresh(), sender = connected(SOCK_DGRAM, name_of(receiver));
    struct iovec vectors[3] = {{buffer, 1}, {buffer, 2}, {buffer, 3}};
    struct mmsghdr messages[3] = {0};
    for (int i = 0; i < 3; i++) messages[i].msg_hdr = (struct msghdr){.msg_iov = &vectors[i], .msg_iovlen = 1};
    EQ(sendmmsg(sender, messages, 2, 0), 2);
    messages[1].msg_len = 0;
    EQ(recvmmsg(receiver, messages, 2, 0, NULL), 2);
    EQ(messages[1].msg_len, 2);
    WRITES(sender, "x");
    EQ(recvmmsg(receiver, messages, 3, MSG_WAITFORONE, NULL), 1);
}

static void control_messages(void) {
    int receiver = fresh(), sender = connected(SOCK_DGRAM, name_of(receiver));
    OK(set_option(receiver, SOL_IPV6, IPV6_RECVPKTINFO, 1));
    OK(set_option(receiver, SOL_IPV6, IPV6_RECVHOPLIMIT, 1));
    OK(set_option(sender, SOL_IPV6, IPV6_UNICAST_HOPS, 9));
    WRITES(sender, "x");
    struct cmsghdr control[8];
    struct msghdr message = {NULL, 0, &(struct iovec){buffer, 1}, 1, control, sizeof control, 0};
    EQ(recvmsg(receiver, &message, 0), 1);
    EQ(control->cmsg_type, IPV6_PKTINFO);
    CHECK(!memcmp(CMSG_DATA(control), &in6addr_loopback, 16));
    struct cmsghdr *second = CMSG_NXTHDR(&message, control);
    EQ(second->cmsg_type, IPV6_HOPLIMIT);
    EQ(*CMSG_DATA(second), 9);
}

static void after_a_shutdown_only_a_read_that_would_block_gives_zero(void) {
    int receiver = connected(SOCK_DGRAM, name_of(fresh()));
    OK(shutdown(receiver, SHUT_RD));
    FAILS(recv(receiver, buffer, 1, MSG_DONTWAIT), EAGAIN);
    EQ(recv(receiver, buffer, 1, 0), 0);
}

static void a_group_can_be_joined_for_one_sender(void) {
    int hearer = bound(SOCK_DGRAM, address_of("232.1.1.1", 0));
    struct in_addr own = address_of("127.0.0.1", 0).v4.sin_addr;
    struct ip_mreq_source wanted = {name_of(hearer).v4.sin_addr, own, address_of("127.0.0.3", 0).v4.sin_addr};
    OK(setsockopt(hearer, SOL_IP, IP_ADD_SOURCE_MEMBERSHIP, &wanted, sizeof wanted));
    FAILS(setsockopt(hearer, SOL_IP, IP_ADD_SOURCE_MEMBERSHIP, &wanted, sizeof wanted), EADDRNOTAVAIL);
    for (const char **ip = (const char *[]){"127.0.0.2", "127.0.0.3", NULL}; *ip; ip++) {
        int sender = bound(SOCK_DGRAM, address_of(*ip, 0));
        Address group = name_of(hearer);
        OK(setsockopt(sender, SOL_IP, IP_MULTICAST_IF, &own, sizeof own));
        OK(sendto(sender, *ip, 10, 0, &group.any, group.len));
    }
    char heard[16];
    OK(recv(hearer, heard, sizeof heard, 0));
    CHECK(!strcmp(heard, "127.0.0.3"));
    OK(setsockopt(hearer, SOL_IP, IP_DROP_SOURCE_MEMBERSHIP, &wanted, sizeof wanted));
}

static void peers_with_one_port_are_spread_over_sockets_that_share_theirs(void) {
    int sharers[4], port = 0, holder = bound(SOCK_DGRAM, address_of("127.0.0.1", 0));
    for (int nth = 0; nth < 4; nth++) {
        int fd = OK(socket(AF_INET, SOCK_DGRAM, 0));
        OK(set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1)), OK(bind_to(fd, address_of("127.0.0.1", port)));
        port = port_of(fd), sharers[nth] = fd;
    }
    for (int peer = 2; peer < 120; peer++) {
        sprintf(buffer, "127.0.77.%d", peer);
        int sender = bound(SOCK_DGRAM, address_of(buffer, port_of(holder)));
        OK(connect_to(sender, name_of(sharers[0])));
        WRITES(sender, "x"), close(sender);
    }
    for (int nth = 0; nth < 4; nth++) await(sharers[nth], POLLIN), close(sharers[nth]);
    close(holder);
}

int main(void) {
    for (int v6 = 0; v6 < 2; v6++) {
        loopback = v6 ? "::1" : "127.0.0.1";
        RUN(boundaries_and_senders);
        RUN(a_connected_socket_hears_only_its_peer);
        RUN(refusals);
        RUN(several_at_once);
    }
    RUN(control_messages);
    RUN(peers_with_one_port_are_spread_over_sockets_that_share_theirs);
    RUN(after_a_shutdown_only_a_read_that_would_block_gives_zero);
    RUN(a_group_can_be_joined_for_one_sender);
}
