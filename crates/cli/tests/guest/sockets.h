// Helpers for the socket tests. On plain Linux they use loopback only.
#pragma once
#include "check.h"
#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

typedef struct {
    union {
        struct sockaddr any;
        struct sockaddr_in v4;
        struct sockaddr_in6 v6;
        struct sockaddr_un local;
    };
    socklen_t len;
} Address;

static inline Address address_of(const char *ip, int port) {
    Address a = {.v4 = {.sin_family = AF_INET, .sin_port = htons(port)}, .len = sizeof a.v4};
    if (inet_pton(AF_INET, ip, &a.v4.sin_addr)) return a;
    a = (Address){.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)}, .len = sizeof a.v6};
    EQ(inet_pton(AF_INET6, ip, &a.v6.sin6_addr), 1);
    return a;
}

static inline Address name_of(int fd) {
    Address a = {.len = sizeof a.local};
    OK(getsockname(fd, &a.any, &a.len));
    return a;
}

static inline int port_of(int fd) { return ntohs(name_of(fd).v4.sin_port); }
static inline int bind_to(int fd, Address a) { return bind(fd, &a.any, a.len); }
static inline int connect_to(int fd, Address a) { return connect(fd, &a.any, a.len); }
static inline int same(Address a, Address b) { return a.len == b.len && !memcmp(&a.any, &b.any, a.len); }

static inline int bound(int type, Address a) {
    int fd = OK(socket(a.any.sa_family, type, 0));
    OK(bind_to(fd, a));
    return fd;
}

static inline int listening(int type, Address a) {
    int fd = bound(type, a);
    OK(listen(fd, 8));
    return fd;
}

static inline int connected(int type, Address a) {
    int fd = OK(socket(a.any.sa_family, type, 0));
    OK(connect_to(fd, a));
    return fd;
}

static inline int set_option(int fd, int level, int name, int value) {
    return setsockopt(fd, level, name, &value, sizeof value);
}

static inline int option(int fd, int level, int name) {
    int value;
    socklen_t len = sizeof value;
    OK(getsockopt(fd, level, name, &value, &len));
    return value;
}

// What the socket is ready for now.
static inline int events(int fd) {
    struct pollfd entry = {fd, POLLIN | POLLOUT | POLLRDHUP, 0};
    OK(poll(&entry, 1, 0));
    return entry.revents;
}

// A loaded Linux may deliver over loopback a little after the call that sent.
static inline void await(int fd, int wanted) { EQ(poll(&(struct pollfd){fd, wanted, 0}, 1, 60000), 1); }

static inline int readable_bytes(int fd) {
    int count;
    OK(ioctl(fd, FIONREAD, &count));
    return count;
}

// The next read gives exactly this text.
#define READS(fd, text) ({ char got_[256]; EQ(read(fd, got_, sizeof got_), strlen(text)); CHECK(!memcmp(got_, text, strlen(text))); })
#define WRITES(fd, text) EQ(write(fd, text, strlen(text)), strlen(text))
