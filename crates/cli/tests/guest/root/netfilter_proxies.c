// What a transparent proxy beside a program needs, as Istio and Linkerd set one up.
#include "netfilter.h"
#include <sys/fsuid.h>

enum { ORIGINAL_DST = 80, PROXY_ID = 1337 };

static int set_option(int fd, int level, int name, int value) { return setsockopt(fd, level, name, &value, sizeof value); }

static int bind_to(int fd, const char *ip, int port) {
    struct addrinfo *own = endpoint(ip, port);
    return bind(fd, own->ai_addr, own->ai_addrlen);
}

static void print_address(const char *what, const void *address) {
    char ip[64], port[8];
    EQ(getnameinfo(address, sizeof(struct sockaddr_in6), ip, sizeof ip, port, sizeof port, NI_NUMERICHOST | NI_NUMERICSERV), 0);
    printf("%s %s port %s\n", what, ip, port);
}

static int ask_original(int fd, int level) {
    struct sockaddr_in6 original;
    if (getsockopt(fd, level, ORIGINAL_DST, &original, &(socklen_t){sizeof original})) return -1;
    return print_address("it was for", &original), 0;
}

static void expect_redirect(int proxy, int namespace, const char *ip, int port) {
    struct addrinfo *to = endpoint(ip, port);
    int client = client_in(namespace, TCP, ip), is_v4 = family_of(ip) == AF_INET;
    OK(connect(client, to->ai_addr, to->ai_addrlen));
    int accepted = OK(accept(proxy, NULL, NULL));
    OK(ask_original(accepted, is_v4 ? SOL_IP : SOL_IPV6));
    // The pods have no rules, and so track nothing.
    EQ(ask_original(client, is_v4 ? SOL_IP : SOL_IPV6), namespace == router ? 0 : -1);
    FAILS(ask_original(accepted, is_v4 ? SOL_IPV6 : SOL_IP), ENOENT);
}

static void a_proxy_learns_where_a_connection_was_going_and_its_own_pass(void) {
    build_router();
    sh("for tool in iptables-nft ip6tables-nft; do\n"
       "  $tool -t nat -A OUTPUT -m owner --uid-owner 1337 -j RETURN\n"
       "  $tool -t nat -A OUTPUT -m owner ! --uid-owner 5-7 --gid-owner 1337 -j RETURN\n"
       "  $tool -t nat -A OUTPUT -m mark --mark 0x539 -j RETURN\n"
       "  $tool -t nat -A OUTPUT -p tcp -j REDIRECT --to-ports 15001\n"
       "  $tool -t nat -A PREROUTING -p tcp -j REDIRECT --to-ports 15001\n"
       "done; iptables-nft -t nat -S OUTPUT");
    int proxy = OK(socket(AF_INET6, TCP, 0));
    OK(bind_to(proxy, "::", 15001)), OK(listen(proxy, 8));
    FAILS(ask_original(proxy, SOL_IP), ENOENT);
    FAILS(ask_original(OK(socket(AF_INET, UDP, 0)), SOL_IP), ENOPROTOOPT);
    expect_redirect(proxy, router, "10.9.0.2", 8080), expect_redirect(proxy, router, "fd09:0::2", 8081);
    expect_redirect(proxy, pods[1], "10.9.0.2", 8082), expect_redirect(proxy, pods[1], "fd09:1::1", 8083);

    int by_user, by_group, by_mark = OK(socket(AF_INET, TCP, 0));
    setfsuid(PROXY_ID), by_user = OK(socket(AF_INET, TCP, 0)), setfsuid(0);
    setfsgid(PROXY_ID), by_group = OK(socket(AF_INET6, TCP, 0)), setfsgid(0);
    OK(set_option(by_mark, SOL_SOCKET, SO_MARK, 0x539));
    puts(exchange(by_user, "10.9.0.2", 80)), close(by_user);
    puts(exchange(by_group, "fd09:0::2", 80)), close(by_group);
    puts(exchange(by_mark, "10.9.0.2", 80)), close(by_mark);

    nft("table inet t { chain out { type filter hook output priority 0; meta skuid 0 meta skgid 0 udp dport 80 drop; }\n}");
    probe(router, UDP, "10.9.0.2", 80);
    setfsuid(PROXY_ID), by_user = OK(socket(AF_INET, UDP, 0)), setfsuid(0);
    puts(exchange(by_user, "10.9.0.2", 80));
}

static void a_transparent_socket_sends_from_anothers_address(void) {
    build_router();
    for (int is_v4 = 0; is_v4 < 2; is_v4++) {
        const char *ip = is_v4 ? "10.9.0.2" : "fd09:0::2", *foreign = is_v4 ? "10.9.1.2" : "fd09:1::2";
        int level = is_v4 ? SOL_IP : SOL_IPV6, transparent = is_v4 ? IP_TRANSPARENT : IPV6_TRANSPARENT;
        int receiver = client_in(pods[0], UDP, ip), sender = client_in(router, UDP, ip);
        OK(bind_to(receiver, ip, 53)), OK(set_option(receiver, level, is_v4 ? IP_RECVORIGDSTADDR : IPV6_RECVORIGDSTADDR, 1));
        FAILS(bind_to(sender, foreign, 99), EADDRNOTAVAIL);
        EQ(wait_status(CHILD(OK(setuid(1000)); FAILS(set_option(sender, level, transparent, 1), EPERM))), 0);
        OK(set_option(sender, level, transparent, 1)), OK(bind_to(sender, foreign, 99));
        struct addrinfo *to = endpoint(ip, 53);
        OK(sendto(sender, "x", 1, 0, to->ai_addr, to->ai_addrlen));
        struct sockaddr_in6 from;
        long control[16];
        struct msghdr message = {.msg_name = &from, .msg_namelen = sizeof from, .msg_control = control, .msg_controllen = sizeof control};
        OK(recvmsg(receiver, &message, 0));
        CHECK(CMSG_FIRSTHDR(&message));
        print_address("from", &from), print_address("to", CMSG_DATA(CMSG_FIRSTHDR(&message)));
    }
}

int main(void) {
    RUN_APART(a_proxy_learns_where_a_connection_was_going_and_its_own_pass);
    RUN_APART(a_transparent_socket_sends_from_anothers_address);
}
