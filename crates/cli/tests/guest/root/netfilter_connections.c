// What befalls open sockets when rules and addresses change around them.
#include "netfilter.h"
#include <netinet/tcp.h>
#include <poll.h>

static int connect_to(int fd, const char *ip, int port) {
    struct addrinfo *to = endpoint(ip, port);
    return connect(fd, to->ai_addr, to->ai_addrlen);
}

static int bound_in(int namespace, int kind, const char *ip, int port) {
    int fd = client_in(namespace, kind, ip);
    OK(bind(fd, endpoint(ip, port)->ai_addr, sizeof(struct sockaddr_in)));
    return fd;
}

// A connection from the router to the first pod.
static void connect_pair(int ends[2]) {
    int listener = bound_in(pods[0], TCP, "10.9.0.2", 0);
    struct sockaddr_in address;
    OK(listen(listener, 1)), OK(getsockname(listener, (void *)&address, &(socklen_t){sizeof address}));
    OK(connect_to(ends[0], "10.9.0.2", ntohs(address.sin_port)));
    ends[1] = OK(accept(listener, NULL, NULL));
}

static int carries(int ends[2], int len) {
    static char bytes[32000];
    EQ(write(ends[0], bytes, len), len);
    return recv(ends[1], bytes, len, MSG_WAITALL) == len;
}

static void a_source_must_be_the_hosts_own(void) {
    build_router();
    OK(address(RTM_NEWADDR, "pod0", "10.9.0.100", 24));
    int ends[2] = {bound_in(router, TCP, "10.9.0.100", 0)}, datagrams = bound_in(router, UDP, "10.9.0.100", 0);
    int unconnected = bound_in(router, TCP, "10.9.0.100", 0);
    connect_pair(ends);
    CHECK(carries(ends, 1));
    puts(exchange(datagrams, "10.9.0.2", 80));
    OK(address(RTM_DELADDR, "pod0", "10.9.0.100", 24));
    FAILS(write(datagrams, "?", 1), ENETUNREACH);
    FAILS(connect_to(unconnected, "10.9.0.2", 80), ENETUNREACH);
    CHECK(!carries(ends, 1));
    OK(address(RTM_NEWADDR, "pod0", "10.9.0.100", 24));
    EQ(poll(&(struct pollfd){ends[1], POLLIN}, 1, 60000), 1);

    int looped = client_in(router, UDP, "127.0.0.1");
    OK(connect_to(looped, "127.0.0.1", 9));
    FAILS(connect_to(looped, "10.9.0.2", 80), EINVAL);
    OK(connect(looped, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)));
    puts(exchange(looped, "10.9.0.2", 80));
}

static void a_closed_raw_socket_leaves_nothing(void) {
    build_router();
    int raw = OK(socket(AF_INET, SOCK_RAW, IPPROTO_ICMP));
    for (int twice = 0; twice < 2; twice++) OK(bind(raw, endpoint("10.9.0.1", 0)->ai_addr, sizeof(struct sockaddr_in)));
    probe(router, UDP, "10.9.0.2", 9);
    char message[999];
    printf("%d bytes\n", (int)recv(raw, message, sizeof message, MSG_DONTWAIT));
    EQ(recv(raw, message, sizeof message, MSG_DONTWAIT), -1);
    close(raw);
    int other = bound_in(router, UDP, "0.0.0.0", 5000);
    probe(router, UDP, "10.9.0.2", 9);
    FAILS(recv(other, message, sizeof message, MSG_DONTWAIT), EAGAIN);
    close(other);
    probe(router, UDP, "10.9.0.2", 9);
}

static void icmp_errors_end_a_connect_and_name_a_time_out(void) {
    build_router();
    int ends[2] = {client_in(router, TCP, "10.9.0.2")};
    connect_pair(ends);
    nft("table ip t { chain f { type filter hook forward priority 0; reject with icmp type host-unreachable; }\n"
        " chain i { type filter hook input priority 0; meta l4proto tcp reject; }\n}");
    probe(pods[0], TCP, "10.9.1.2", 80);
    OK(setsockopt(ends[1], IPPROTO_TCP, TCP_USER_TIMEOUT, &(int){1000}, sizeof(int)));
    EQ(write(ends[1], "?", 1), 1);
    FAILS(read(ends[1], (char[1]){}, 1), ECONNREFUSED);
}

static void a_segment_far_past_the_tracked_window_is_invalid(void) {
    build_router();
    nft("table ip t { chain out { type filter hook output priority -300; }\n chain in { type filter hook prerouting priority -300; }\n"
        " chain check { type filter hook output priority 0; ct state invalid drop; }\n}");
    for (int is_liberal = 0; is_liberal < 2; is_liberal++) {
        PUT("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal", is_liberal ? "1" : "0");
        int ends[2] = {client_in(router, TCP, "10.9.0.2")};
        connect_pair(ends);
        for (int is_missed = 0; is_missed < 2; is_missed++) {
            if (is_missed) nft("add rule ip t out notrack; add rule ip t in notrack");
            for (int i = 0; i < 500; i++) CHECK(carries(ends, 32000));
            sleep_ms(300);
        }
        nft("flush chain ip t out; flush chain ip t in");
        EQ(carries(ends, 100), is_liberal);
    }
}

static void rules_on_loopback(void) {
    build_router();
    nft("table ip t { chain in { type filter hook prerouting priority 0; fib saddr oif missing drop; }\n"
        " chain out { type nat hook output priority -100; udp dport 81 dnat to 10.9.0.2:80; }\n"
        " chain kind { type filter hook postrouting priority 0; meta iiftype loopback tcp dport 82 drop; }\n"
        " chain last { type nat hook postrouting priority 100; masquerade; }\n}");
    probe(router, TCP, "10.9.1.1", 80), probe(router, UDP, "127.0.0.1", 81), probe(router, TCP, "10.9.1.1", 82);
}

int main(void) {
    RUN_APART(rules_on_loopback);
    RUN_APART(a_source_must_be_the_hosts_own);
    RUN_APART(a_closed_raw_socket_leaves_nothing);
    RUN_APART(icmp_errors_end_a_connect_and_name_a_time_out);
    RUN_APART(a_segment_far_past_the_tracked_window_is_invalid);
}
