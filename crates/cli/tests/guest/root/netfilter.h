// For the tests of netfilter: a router with three pods, servers that say what they saw, and the real tools.
#pragma once
#include "netlink.h"
#include <netdb.h>

#define TCP SOCK_STREAM
#define UDP SOCK_DGRAM

// The pod at index N has 10.9.N.2 and fd09:N::2. The router's end is `podN`, with .1 and ::1.
static int router, pods[3];

// Runs shell commands until one fails, and prints what they write. Gives whether all went well.
static inline int try(const char *commands) {
    setenv("PATH", "/usr/sbin:/usr/bin:/bin", 1);
    return !wait_status(CHILD(dup2(1, 2); execl("/bin/busybox", "sh", "-ec", commands, NULL)));
}

// The same for a program that gets this text as its input.
static inline int try_feeding(const char *program, const char *input) {
    FILE *file = fopen("input", "w");
    CHECK(file && fputs(input, file) >= 0 && !fclose(file));
    return try(format("%s input", program));
}

#define sh(commands) CHECK(try(commands))
#define feed(program, input) CHECK(try_feeding(program, input))
#define nft(commands) feed("nft -f", commands)
// Linux says which word of a command is at fault, so only the reason is printed.
#define refused(commands) feed("refuse() { nft -f $1 2>&1 | grep -o 'Error: .*'; }; refuse", commands)

// The tracked connections, with no client's port and no time. They are listed in no particular order.
static inline void connections(void) {
    sh("conntrack -L 2> /dev/null | sed -E 's/port=[0-9]{4,}/port=P/g; s/id=[0-9]+/id=I/g; s/^([a-z]+ +[0-9]+) [0-9]+/\\1/; s/ use=.*//' | sort");
}

static inline struct addrinfo *endpoint(const char *ip, int port) {
    struct addrinfo *found;
    EQ(getaddrinfo(ip, format("%d", port), &(struct addrinfo){.ai_flags = AI_NUMERICHOST}, &found), 0);
    return found;
}

// Serves TCP and UDP on port 80 of both versions. It answers with its name and its client's address.
static inline void serve(int namespace, const char *name) {
    for (int kind = TCP; kind <= UDP; kind++) {
        int fd;
        IN(namespace, fd = OK(socket(AF_INET6, kind, 0)));
        OK(bind(fd, endpoint("::", 80)->ai_addr, sizeof(struct sockaddr_in6)));
        if (kind == TCP) OK(listen(fd, 8));
        CHILD(for (;;) {
            struct sockaddr_in6 peer;
            socklen_t len = sizeof peer;
            char seen[64];
            int client = kind == TCP ? OK(accept(fd, (void *)&peer, &len)) : fd;
            OK(kind == TCP ? read(client, seen, 1) : recvfrom(fd, seen, 1, 0, (void *)&peer, &len));
            inet_ntop(AF_INET6, &peer.sin6_addr, seen, sizeof seen);
            const char *text = format("%s saw %s", name, seen + (IN6_IS_ADDR_V4MAPPED(&peer.sin6_addr) ? 7 : 0));
            sendto(client, text, strlen(text), 0, kind == TCP ? NULL : (void *)&peer, kind == TCP ? 0 : len);
            if (kind == TCP) while (read(client, seen, 1) > 0);
            if (kind == TCP) close(client);
        });
    }
}

static inline int client_in(int namespace, int kind, const char *ip) {
    int fd;
    struct timeval patience = {.tv_sec = 2, .tv_usec = 500000};
    IN(namespace, fd = OK(socket(family_of(ip), kind, 0)));
    OK(setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience));
    OK(setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience));
    return fd;
}

// What the server answers, or why it does not.
static inline const char *exchange(int fd, const char *ip, int port) {
    static char answer[128];
    struct addrinfo *to = endpoint(ip, port);
    int len = connect(fd, to->ai_addr, to->ai_addrlen) || write(fd, "?", 1) != 1 ? -1 : read(fd, answer, sizeof answer - 1);
    if (len < 0) return errno == EINPROGRESS || errno == EAGAIN ? "silence" : strerror(errno);
    answer[len] = 0;
    return answer;
}

// Prints what becomes of one exchange.
static inline void probe(int namespace, int kind, const char *ip, int port) {
    int fd = client_in(namespace, kind, ip);
    const char *answer = exchange(fd, ip, port);
    printf("%s to %s port %d: %s\n", kind == TCP ? "tcp" : "udp", ip, port, answer);
    close(fd);
    sleep_ms(50);
}

// Enters a new router. The test's servers end with the test.
static inline void build_router(void) {
    OK(setns(router = new_namespace(), 0)), OK(set_up("lo", 1));
    PUT("/proc/sys/net/ipv4/ip_forward", "1"), PUT("/proc/sys/net/ipv6/conf/all/forwarding", "1");
    // Linux would otherwise hold back some of the errors that follow each other here.
    put("/proc/sys/net/ipv4/icmp_ratemask", "0"), put("/proc/sys/net/ipv6/icmp/ratelimit", "0");
    for (int index = 0; index < 3; index++) {
        char name[8], own[16];
        sprintf(name, "pod%d", index), sprintf(own, "10.9.%d.2", index);
        pods[index] = add_pod(name, own, 24);
        OK(address(RTM_NEWADDR, name, format("10.9.%d.1", index), 24)), OK(address(RTM_NEWADDR, name, format("fd09:%d::1", index), 64));
        IN(pods[index], OK(address(RTM_NEWADDR, "eth0", format("fd09:%d::2", index), 64));
           OK(add_route("0.0.0.0", 0, format("10.9.%d.1", index), NULL)); OK(add_route("::", 0, format("fd09:%d::1", index), NULL)));
        serve(pods[index], name);
    }
    OK(add_route("0.0.0.0", 0, "10.9.2.2", NULL));
    serve(router, "router");
    // Linux needs this long to be sure of its link-local addresses.
    sleep_ms(3000);
}
