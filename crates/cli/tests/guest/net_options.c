// Socket options and flags do what they say, or are refused.
#include "sockets.h"
#include <linux/errqueue.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <netinet/udp.h>

static char buffer[4096];
static int near, far;

static void tcp_pair(void) {
    int listener = listening(SOCK_STREAM, address_of("127.0.0.1", 0));
    near = connected(SOCK_STREAM, name_of(listener));
    far = OK(accept(listener, NULL, NULL));
}

static void udp_pair(void) {
    far = bound(SOCK_DGRAM, address_of("127.0.0.1", 0));
    near = connected(SOCK_DGRAM, name_of(far));
}

static int count(int fd, int request) {
    int value;
    OK(ioctl(fd, request, &value));
    return value;
}

// Receives one message, and gives the data of its first control message, which must be of this kind.
static void *control_of(int fd, int flags, int level, int type, Address *from) {
    static char room[256];
    struct msghdr message = {from, from ? sizeof from->v4 : 0, &(struct iovec){buffer, sizeof buffer}, 1, room, sizeof room};
    OK(recvmsg(fd, &message, flags));
    struct cmsghdr *first = CMSG_FIRSTHDR(&message);
    CHECK(first && first->cmsg_level == level && first->cmsg_type == type);
    return CMSG_DATA(first);
}

static void a_bad_buffer_is_no_end_of_file(void) {
    tcp_pair();
    WRITES(near, "data");
    await(far, POLLIN);
    FAILS(syscall(SYS_recvfrom, far, -1L, 1024, 0, NULL, NULL), EFAULT);
    FAILS(syscall(SYS_sendto, near, -1L, 1024, 0, NULL, 0), EFAULT);
    FAILS(syscall(SYS_getrandom, -1L, 64, 0), EFAULT);
    FAILS(syscall(SYS_readv, OK(open("/bin/sh", O_RDONLY)), &(struct iovec){(void *)-1, 64}, 1), EFAULT);
    READS(far, "data");
}

static void unknown_names_are_refused(void) {
    tcp_pair();
    char name[16];
    FAILS(setsockopt(near, SOL_TCP, TCP_CONGESTION, "nonesuch", 8), ENOENT);
    OK(setsockopt(near, SOL_TCP, TCP_CONGESTION, "reno", 4));
    OK(getsockopt(near, SOL_TCP, TCP_CONGESTION, name, &(socklen_t){sizeof name}));
    CHECK(!strcmp(name, "reno"));
    FAILS(getsockopt(near, 500, 1, name, &(socklen_t){4}), EOPNOTSUPP);
    FAILS(setsockopt(near, 500, 1, name, 4), ENOPROTOOPT);
    EQ(option(near, SOL_TCP, TCP_LINGER2), 60);
}

static void port_zero_refuses_like_any_closed_port(void) {
    int fd = OK(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    FAILS(connect_to(fd, address_of("127.0.0.1", 0)), EINPROGRESS);
    await(fd, POLLOUT);
    EQ(option(fd, SOL_SOCKET, SO_ERROR), ECONNREFUSED);
}

static void a_port_can_be_left_for_connect_to_choose(void) {
    int listener = listening(SOCK_STREAM, address_of("127.0.0.1", 0)), fd = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(set_option(fd, SOL_IP, IP_BIND_ADDRESS_NO_PORT, 1));
    OK(bind_to(fd, address_of("127.0.0.2", 0)));
    EQ(port_of(fd), 0);
    OK(connect_to(fd, name_of(listener)));
    CHECK(port_of(fd) > 0 && same(name_of(fd), address_of("127.0.0.2", port_of(fd))));
}

static void reads_wait_for_as_much_as_was_asked(void) {
    for (int way = 0; way < 3; way++) {
        int ends[2];
        tcp_pair();
        if (way == 2) OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)), near = ends[0], far = ends[1];
        if (way > 0) OK(set_option(far, SOL_SOCKET, SO_RCVLOWAT, 4));
        pid_t child = CHILD(await_sleep(getppid()); WRITES(near, "ab"); sleep_ms(20); WRITES(near, "cd"));
        EQ(recv(far, buffer, way ? 100 : 4, way ? 0 : MSG_PEEK | MSG_WAITALL), 4);
        EQ(wait_status(child), 0);
    }
}

static void a_stream_is_never_truncated(void) {
    tcp_pair();
    EQ(write(near, buffer, 500), 500);
    struct msghdr message = {.msg_iov = &(struct iovec){buffer, 200}, .msg_iovlen = 1};
    EQ(recvmsg(far, &message, MSG_TRUNC), 200);
    EQ(message.msg_flags, 0);
}

static void a_fast_open_connects_and_sends(void) {
    Address to = name_of(far = listening(SOCK_STREAM, address_of("127.0.0.1", 0)));
    EQ(sendto(OK(socket(AF_INET, SOCK_STREAM, 0)), "x", 1, MSG_FASTOPEN, &to.any, to.len), 1);
    far = OK(accept(far, NULL, NULL));
    READS(far, "x");
}

static void a_cork_delays_a_stream(void) {
    for (int by_flag = 0; by_flag < 2; by_flag++) {
        tcp_pair();
        OK(set_option(near, SOL_TCP, TCP_CORK, !by_flag));
        long long start = now_ns(CLOCK_MONOTONIC);
        EQ(send(near, "ab", 2, by_flag ? MSG_MORE : 0), 2);
        READS(far, "ab");
        CHECK(now_ns(CLOCK_MONOTONIC) - start > 150 * MS);
        EQ(count(near, SIOCOUTQNSD), 0);
    }
}

static void a_deferred_accept_waits_for_data(void) {
    int listener = listening(SOCK_STREAM, address_of("127.0.0.1", 0));
    OK(set_option(listener, SOL_TCP, TCP_DEFER_ACCEPT, 100));
    EQ(option(listener, SOL_TCP, TCP_DEFER_ACCEPT), 127);
    near = connected(SOCK_STREAM, name_of(listener));
    EQ(poll(&(struct pollfd){listener, POLLIN, 0}, 1, 20), 0);
    WRITES(near, "x");
    EQ(readable_bytes(OK(accept(listener, NULL, NULL))), 1);
}

static void unsent_data_stays_near_its_mark(void) {
    tcp_pair();
    OK(set_option(near, SOL_TCP, TCP_NOTSENT_LOWAT, 16384));
    while (send(near, buffer, sizeof buffer, MSG_DONTWAIT) > 0) {}
    CHECK(count(near, SIOCOUTQNSD) < 200000);
    while (!(events(near) & POLLOUT)) recv(far, buffer, sizeof buffer, MSG_DONTWAIT);
}

static void datagrams_are_joined_and_split(void) {
    udp_pair();
    EQ(send(near, "ab", 2, MSG_MORE), 2);
    WRITES(near, "cd");
    READS(far, "abcd");
    OK(set_option(near, SOL_UDP, UDP_CORK, 1));
    WRITES(near, "e");
    WRITES(near, "f");
    EQ(readable_bytes(far), 0);
    OK(set_option(near, SOL_UDP, UDP_CORK, 0));
    READS(far, "ef");
    OK(set_option(near, SOL_UDP, UDP_SEGMENT, 2));
    WRITES(near, "ghijk");
    READS(far, "gh");
    READS(far, "ij");
    READS(far, "k");
}

static void a_stamp_is_the_time_of_arrival(void) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
    udp_pair();
    struct timeval stamp;
    FAILS(ioctl(far, SIOCGSTAMP, &stamp), ENOENT);
    WRITES(near, "x");
    READS(far, "x");
    OK(ioctl(far, SIOCGSTAMP, &stamp));
    CHECK(labs(stamp.tv_sec - time(NULL)) < 100);
    OK(set_option(ends[1], SOL_SOCKET, SO_TIMESTAMP, 1));
    long long before = now_ns(CLOCK_REALTIME);
    WRITES(ends[0], "x");
    long long after = now_ns(CLOCK_REALTIME);
    sleep_ms(20);
    stamp = *(struct timeval *)control_of(ends[1], 0, SOL_SOCKET, SCM_TIMESTAMP, NULL);
    long long stamp_ns = stamp.tv_sec * SECOND + stamp.tv_usec * 1000;
    CHECK(before - MS < stamp_ns && stamp_ns < after + 10 * MS);
}

static void the_error_queue_names_what_was_refused(void) {
    udp_pair();
    Address gone = name_of(far), from = {.len = gone.len};
    OK(close(far));
    OK(set_option(near, SOL_IP, IP_RECVERR, 1));
    WRITES(near, "lost");
    await(near, POLLERR);
    struct sock_extended_err *error = control_of(near, MSG_ERRQUEUE, SOL_IP, IP_RECVERR, &from);
    CHECK(error->ee_errno == ECONNREFUSED && error->ee_origin == SO_EE_ORIGIN_ICMP);
    CHECK(same(from, gone) && !memcmp(buffer, "lost", 4));
    EQ(events(near), POLLOUT);
    FAILS(recv(near, buffer, 1, MSG_ERRQUEUE), EAGAIN);
}

static void a_sender_picks_its_address(void) {
    udp_pair();
    struct { struct cmsghdr header; struct in_pktinfo info; } control = {
        {CMSG_LEN(sizeof control.info), SOL_IP, IP_PKTINFO}, {.ipi_spec_dst = address_of("127.0.0.9", 0).v4.sin_addr}};
    EQ(sendmsg(near, &(struct msghdr){NULL, 0, &(struct iovec){"x", 1}, 1, &control, sizeof control}, 0), 1);
    Address from = {.len = sizeof from.v4};
    EQ(recvfrom(far, buffer, 1, 0, &from.any, &from.len), 1);
    CHECK(same(from, address_of("127.0.0.9", port_of(near))));
}

static void netlink_binds_once_and_never_blocks_a_sender(void) {
    int fd = OK(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK, NETLINK_ROUTE));
    struct sockaddr_nl name = {AF_NETLINK, .nl_pid = 1 << 30 | getpid()};
    OK(bind(fd, (void *)&name, sizeof name));
    name.nl_pid++;
    FAILS(bind(fd, (void *)&name, sizeof name), EINVAL);
    struct { struct nlmsghdr header; struct ifaddrmsg body; } request = {{sizeof request, RTM_GETADDR, NLM_F_REQUEST | NLM_F_DUMP}};
    for (int round = 0; round < 340; round++) EQ(send(fd, &request, sizeof request, 0), sizeof request);
}

static void some_things_need_privilege(void) {
    if (!getuid()) OK(setuid(65534));
    int fd = OK(socket(AF_INET, SOCK_STREAM, 0)), first_free = 1024;
    FAILS(socket(AF_INET, SOCK_RAW, IPPROTO_ICMP), EPERM);
    FAILS(set_option(fd, SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20), EPERM);
    // Container runtimes lower it.
    FILE *setting = fopen("/proc/sys/net/ipv4/ip_unprivileged_port_start", "r");
    if (setting) EQ(fscanf(setting, "%d", &first_free), 1);
    if (first_free > 463) FAILS(bind_to(fd, address_of("127.0.0.1", 463)), EACCES);
}

int main(void) {
    RUN(a_bad_buffer_is_no_end_of_file);
    RUN(unknown_names_are_refused);
    RUN(port_zero_refuses_like_any_closed_port);
    RUN(a_port_can_be_left_for_connect_to_choose);
    RUN(reads_wait_for_as_much_as_was_asked);
    RUN(a_stream_is_never_truncated);
    RUN(a_fast_open_connects_and_sends);
    RUN(a_cork_delays_a_stream);
    RUN(a_deferred_accept_waits_for_data);
    RUN(unsent_data_stays_near_its_mark);
    RUN(datagrams_are_joined_and_split);
    RUN(a_stamp_is_the_time_of_arrival);
    RUN(the_error_queue_names_what_was_refused);
    RUN(a_sender_picks_its_address);
    RUN(netlink_binds_once_and_never_blocks_a_sender);
    RUN_APART(some_things_need_privilege);
}
