// TCP over loopback: opening, closing, errors and options.
#include "sockets.h"
#include <sys/epoll.h>
#include <sys/resource.h>

static const char *loopback;
static char buffer[1 << 16];

static void pair(int *client, int *server) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0));
    *client = connected(SOCK_STREAM, name_of(listener));
    Address peer = {.len = sizeof peer.local};
    *server = OK(accept(listener, &peer.any, &peer.len));
    CHECK(same(peer, name_of(*client)));
    close(listener);
}

static void a_fresh_socket(void) {
    int fd = OK(socket(address_of(loopback, 0).any.sa_family, SOCK_STREAM, 0));
    EQ(events(fd), POLLOUT | POLLHUP);
    EQ(port_of(fd), 0);
    FAILS(read(fd, buffer, 1), ENOTCONN);
    FAILS(send(fd, "x", 1, MSG_NOSIGNAL), EPIPE);
    FAILS(accept(fd, NULL, NULL), EINVAL);
    FAILS(lseek(fd, 0, SEEK_SET), ESPIPE);
    FAILS(getpeername(fd, (void *)buffer, &(socklen_t){100}), ENOTCONN);
    FAILS(bind(fd, (void *)buffer, 3), EINVAL);
    EQ(option(fd, SOL_SOCKET, SO_PROTOCOL), IPPROTO_TCP);
    OK(bind_to(fd, address_of(loopback, 0)));
    FAILS(bind_to(fd, address_of(loopback, 0)), EINVAL);
    OK(listen(fd, 1));
    EQ(events(fd), 0);
    EQ(option(fd, SOL_SOCKET, SO_ACCEPTCONN), 1);
    FAILS(shutdown(OK(socket(AF_INET, SOCK_STREAM, 0)), SHUT_RDWR), ENOTCONN);
}

// If acknowledgements then waited for a reply, Nagle's rule would hold the peer's short writes for 40 ms.
static void a_shutdown_is_no_reply(void) {
    int client, server;
    pair(&client, &server);
    WRITES(client, "first");
    READS(server, "first");
    OK(shutdown(server, SHUT_WR));
    EQ(option(server, IPPROTO_TCP, TCP_QUICKACK), 1);
    close(client), close(server);
}

static void a_refused_shutdown_counts(void) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0));
    for (int how = SHUT_RD; how <= SHUT_RDWR; how++) {
        int fd = OK(socket(name_of(listener).any.sa_family, SOCK_STREAM, 0));
        int ended = how == SHUT_WR ? 0 : POLLIN | POLLRDHUP;
        FAILS(shutdown(fd, how), ENOTCONN);
        EQ(events(fd), POLLOUT | POLLHUP | ended);
        EQ(read(fd, buffer, 1), ended ? 0 : -1);
        OK(connect_to(fd, name_of(listener)));
        EQ(events(fd), POLLOUT | ended | (how == SHUT_RDWR ? POLLHUP : 0));
        EQ(recv(fd, buffer, 1, MSG_DONTWAIT), ended ? 0 : -1);
        EQ(send(fd, "x", 1, MSG_NOSIGNAL), how == SHUT_RD ? 1 : -1);
        OK(connect(fd, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)));
        CHECK(!(events(fd) & POLLRDHUP));
        close(fd);
    }
    close(listener);
}

static void dissolve(int fd) { OK(connect(fd, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr))); }

static void a_dissolved_connection_is_reported_once(void) {
    for (int way = 0; way < 3; way++) {
        int client, server;
        pair(&client, &server), dissolve(client);
        EQ(events(client), POLLOUT | POLLERR | POLLHUP);
        if (way == 0) EQ(option(client, SOL_SOCKET, SO_ERROR), ECONNRESET);
        if (way == 1) FAILS(read(client, buffer, 1), ECONNRESET);
        if (way == 2) FAILS(send(client, "x", 1, MSG_NOSIGNAL), ECONNRESET);
        EQ(events(client), POLLOUT | POLLHUP);
        FAILS(read(client, buffer, 1), ENOTCONN);
        close(client), close(server);
    }
}

static void and_frees_a_port_that_was_not_named(void) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0)), client = bound(SOCK_STREAM, address_of(loopback, 0));
    OK(connect_to(client, name_of(listener))), dissolve(client);
    OK(bind_to(client, address_of(loopback, 0)));
    OK(connect_to(client, name_of(listener)));
    EQ(events(client), POLLOUT);
    close(client), dissolve(listener);
    OK(bind_to(listener, address_of(loopback, 0)));
    close(listener);
}

static void and_ends_a_wait_to_connect(void) {
    int listener = bound(SOCK_STREAM, address_of(loopback, 0)), client = bound(SOCK_STREAM, address_of(loopback, 0));
    OK(listen(listener, 0));
    int first = connected(SOCK_STREAM, name_of(listener));
    await(listener, POLLIN);
    // Which error it is depends on the version of Linux.
    pid_t child = CHILD(alarm(60), CHECK(connect_to(client, name_of(listener)) && (errno == ECONNRESET || errno == EPIPE)));
    await_sleep(child), dissolve(client);
    EQ(wait_status(child), 0);
    close(first), close(client), close(listener);
}

// Even if the socket has another connection by the time that the reader wakes.
static void and_a_wait_to_read(void) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0));
    for (int way = 0; way < 4; way++) {
        int client = connected(SOCK_STREAM, name_of(listener)), server = OK(accept(listener, NULL, NULL));
        int flags = (int[]){0, MSG_WAITALL, MSG_WAITALL | MSG_PEEK, 0}[way];
        pid_t child = CHILD(alarm(60); FAILS(recv(client, buffer, 2, flags), EPIPE));
        await_sleep(child), dissolve(client);
        if (way == 3) OK(connect_to(client, name_of(listener)));
        EQ(wait_status(child), 0);
        EQ(option(client, SOL_SOCKET, SO_ERROR), way == 3 ? 0 : ECONNRESET);
        close(client), close(server);
    }
    close(listener);
}

static void a_port_that_is_bound_after_a_refusal_stays(void) {
    int closed = bound(SOCK_STREAM, address_of(loopback, 0));
    for (int was_bound = 0; was_bound < 2; was_bound++) {
        int fd = OK(socket(name_of(closed).any.sa_family, SOCK_STREAM | SOCK_NONBLOCK, 0));
        if (was_bound) OK(bind_to(fd, address_of(loopback, 0)));
        FAILS(connect_to(fd, name_of(closed)), EINPROGRESS);
        await(fd, POLLERR);
        OK(bind_to(fd, address_of(loopback, 0)));
        FAILS(connect_to(fd, name_of(closed)), ECONNREFUSED);
        FAILS(bind_to(fd, address_of(loopback, 0)), EINVAL);
        close(fd);
    }
    close(closed);
}

static void a_closed_port_refuses(void) {
    Address closed = name_of(bound(SOCK_STREAM, address_of(loopback, 0)));
    int fd = OK(socket(closed.any.sa_family, SOCK_STREAM, 0));
    FAILS(connect_to(fd, closed), ECONNREFUSED);
    OK(fcntl(fd, F_SETFL, O_NONBLOCK));
    FAILS(connect_to(fd, closed), EINPROGRESS);
    await(fd, POLLOUT);
    EQ(events(fd), POLLIN | POLLOUT | POLLERR | POLLHUP | POLLRDHUP);
    EQ(option(fd, SOL_SOCKET, SO_ERROR), ECONNREFUSED);
    EQ(option(fd, SOL_SOCKET, SO_ERROR), 0);
    FAILS(connect_to(fd, closed), ECONNABORTED);
}

static void a_non_blocking_connect(void) {
    Address to = name_of(listening(SOCK_STREAM, address_of(loopback, 0)));
    int fd = OK(socket(to.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK, 0));
    FAILS(connect_to(fd, to), EINPROGRESS);
    await(fd, POLLOUT);
    EQ(events(fd), POLLOUT);
    OK(connect_to(fd, to));
    FAILS(connect_to(fd, to), EISCONN);
    FAILS(read(fd, buffer, 1), EAGAIN);
}

static void half_close(void) {
    int a, b;
    pair(&a, &b);
    WRITES(a, "last");
    OK(shutdown(a, SHUT_WR));
    await(b, POLLRDHUP);
    EQ(events(b), POLLIN | POLLOUT | POLLRDHUP);
    EQ(readable_bytes(b), 4);
    EQ(recv(b, buffer, 2, MSG_PEEK), 2);
    READS(b, "last");
    READS(b, "");
    FAILS(send(a, "x", 1, MSG_NOSIGNAL), EPIPE);
    WRITES(b, "reply");
    close(b);
    READS(a, "reply");
    READS(a, "");
    EQ(events(a), POLLIN | POLLOUT | POLLHUP | POLLRDHUP);
}

static void every_byte_comes_before_the_end(void) {
    enum { WORDS = 3 << 20 };
    int a, b, *words = malloc(WORDS * sizeof *words + 1);
    pair(&a, &b);
    pid_t writer = CHILD(for (int i = 0; i < WORDS; i++) words[i] = i; EQ(write(a, words, WORDS * 4), WORDS * 4));
    close(a);
    EQ(recv(b, words, WORDS * 4 + 1, MSG_WAITALL), WORDS * 4);
    for (int i = 0; i < WORDS; i++) EQ(words[i], i);
    READS(b, "");
    EQ(wait_status(writer), 0);
}

static void resets(void) {
    int a, b;
    pair(&a, &b);
    WRITES(a, "unread");
    await(b, POLLIN);
    WRITES(b, "kept");
    close(b);
    await(a, POLLHUP);
    READS(a, "kept");
    FAILS(read(a, buffer, 1), ECONNRESET);
    READS(a, "");
    EQ(wait_status(CHILD(write(a, "x", 1))), SIGPIPE);

    pair(&a, &b);
    OK(setsockopt(b, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)));
    close(b);
    await(a, POLLHUP);
    FAILS(write(a, "x", 1), ECONNRESET);

    pair(&a, &b);
    close(b);
    READS(a, "");
    WRITES(a, "x");
    await(a, POLLHUP);
    READS(a, "");
    FAILS(send(a, "x", 1, MSG_NOSIGNAL), EPIPE);

    int listener = listening(SOCK_STREAM, address_of(loopback, 0));
    a = connected(SOCK_STREAM, name_of(listener));
    await(listener, POLLIN);
    close(listener);
    FAILS(read(a, buffer, 1), ECONNRESET);
}

static void time_wait_holds_the_port(void) {
    for (int reuse = 0; reuse < 2; reuse++) {
        Address at = address_of(loopback, 0);
        int listener = OK(socket(at.any.sa_family, SOCK_STREAM, 0)), again = OK(socket(at.any.sa_family, SOCK_STREAM, 0));
        OK(set_option(listener, SOL_SOCKET, SO_REUSEADDR, reuse));
        OK(set_option(again, SOL_SOCKET, SO_REUSEADDR, 1));
        OK(bind_to(listener, at));
        OK(listen(listener, 1));
        at = name_of(listener);
        FAILS(bind_to(again, at), EADDRINUSE);
        int client = connected(SOCK_STREAM, at);
        close(OK(accept(listener, NULL, NULL)));
        READS(client, "");
        close(client), close(listener);
        if (reuse) OK(bind_to(again, at)); else FAILS(bind_to(again, at), EADDRINUSE);
    }
}

static void time_outs(void) {
    int a, b;
    pair(&a, &b);
    struct timeval timeout = {0, 40000};
    OK(setsockopt(a, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout));
    OK(setsockopt(a, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout));
    long long start = now_ns(CLOCK_MONOTONIC);
    FAILS(read(a, buffer, 1), EAGAIN);
    CHECK(now_ns(CLOCK_MONOTONIC) - start >= 36 * MS);
    while (write(a, buffer, sizeof buffer) > 0) {}
    EQ(errno, EAGAIN);
    FAILS(setsockopt(a, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1000000}, sizeof timeout), EDOM);
}

static void edge_triggered_waits(void) {
    int a, b, poller = OK(epoll_create1(0));
    pair(&a, &b);
    struct epoll_event event = {EPOLLIN | EPOLLOUT | EPOLLET, {0}};
    OK(epoll_ctl(poller, EPOLL_CTL_ADD, a, &event));
    EQ(epoll_wait(poller, &event, 1, 0), 1);
    WRITES(a, "x");
    READS(b, "x");
    EQ(epoll_wait(poller, &event, 1, 10), 0);
    for (int i = 0; i < 2; i++) {
        WRITES(b, "x");
        EQ(epoll_wait(poller, &event, 1, 60000), 1);
    }
    long total = 0;
    for (long sent; (sent = send(a, buffer, sizeof buffer, MSG_DONTWAIT)) > 0;) total += sent;
    while (total > 0) total -= OK(read(b, buffer, sizeof buffer));
    EQ(epoll_wait(poller, &event, 1, 60000), 1);
    CHECK(event.events & EPOLLOUT);
}

static void options(void) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0));
    EQ(option(listener, SOL_TCP, TCP_KEEPIDLE), 7200);
    FAILS(set_option(listener, SOL_TCP, TCP_KEEPCNT, 0), EINVAL);
    FAILS(set_option(listener, SOL_TCP, 999, 1), ENOPROTOOPT);
    FAILS(setsockopt(listener, SOL_SOCKET, SO_KEEPALIVE, "", 1), EINVAL);
    OK(set_option(listener, SOL_TCP, TCP_NODELAY, 7));
    OK(set_option(listener, SOL_TCP, TCP_USER_TIMEOUT, 1234));
    OK(set_option(listener, SOL_SOCKET, SO_SNDBUF, 10000));
    connected(SOCK_STREAM, name_of(listener));
    int server = OK(accept4(listener, NULL, NULL, SOCK_CLOEXEC));
    EQ(fcntl(server, F_GETFD), FD_CLOEXEC);
    EQ(option(server, SOL_TCP, TCP_NODELAY), 1);
    EQ(option(server, SOL_TCP, TCP_USER_TIMEOUT), 1234);
    EQ(option(server, SOL_SOCKET, SO_SNDBUF), 20000);
    EQ(option(server, SOL_TCP, TCP_INFO) & 0xff, TCP_ESTABLISHED);
    struct tcp_info info;
    OK(write(server, "x", 1)), sleep_ms(50);
    OK(getsockopt(server, SOL_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}));
    CHECK(info.tcpi_last_data_sent >= 30);
}

static void shutdown_wakes_an_acceptor(void) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0));
    pid_t acceptor = CHILD(FAILS(accept(listener, NULL, NULL), EINVAL));
    sleep_ms(10);
    OK(shutdown(listener, SHUT_RDWR));
    EQ(wait_status(acceptor), 0);
}

static void no_descriptor_loses_no_connection(void) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0)), client = connected(SOCK_STREAM, name_of(listener));
    WRITES(client, "x");
    int spare = OK(dup(0));
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){spare + 1, spare + 1}));
    FAILS(accept(listener, NULL, NULL), EMFILE);
    close(spare);
    READS(OK(accept(listener, NULL, NULL)), "x");
}

static void stall(int seconds, int and_close) {
    int listener = listening(SOCK_STREAM, address_of(loopback, 0));
    pid_t child = CHILD(
        int a = connected(SOCK_STREAM, name_of(listener));
        OK(setsockopt(a, SOL_SOCKET, SO_LINGER, (int[]){1, seconds}, sizeof(struct linger)));
        while (send(a, buffer, sizeof buffer, MSG_DONTWAIT) > 0) {}
        if (and_close) close(a));
    EQ(wait_status(child), 0);
    close(listener);
}

static void a_close_lingers_and_an_exit_does_not(void) {
    long long start = now_ns(CLOCK_MONOTONIC);
    stall(1, 1);
    CHECK(now_ns(CLOCK_MONOTONIC) - start >= 990 * MS);
    stall(300, 0);
    CHECK(now_ns(CLOCK_MONOTONIC) - start < 300 * SECOND);
}

static void both_families_on_one_socket(void) {
    int listener = listening(SOCK_STREAM, address_of("::", 0)), port = port_of(listener);
    FAILS(bind_to(OK(socket(AF_INET, SOCK_STREAM, 0)), address_of("127.0.0.1", port)), EADDRINUSE);
    connected(SOCK_STREAM, address_of("127.0.0.1", port));
    CHECK(same(name_of(OK(accept(listener, NULL, NULL))), address_of("::ffff:127.0.0.1", port)));

    // A port that is drawn for one family may be in use in the other.
    int both = bound(SOCK_STREAM, address_of("::", 0)), free_port = port_of(both);
    close(both);
    int v4 = bound(SOCK_STREAM, address_of("0.0.0.0", free_port)), v6 = OK(socket(AF_INET6, SOCK_STREAM, 0));
    OK(set_option(v6, SOL_IPV6, IPV6_V6ONLY, 1));
    OK(bind_to(v6, address_of("::", port_of(v4))));
    OK(listen(v6, 1));
    FAILS(connect_to(OK(socket(AF_INET, SOCK_STREAM, 0)), address_of("127.0.0.1", port_of(v4))), ECONNREFUSED);
    FAILS(bind_to(OK(socket(AF_INET, SOCK_STREAM, 0)), address_of("192.0.2.99", 0)), EADDRNOTAVAIL);
}

int main(void) {
    for (int v6 = 0; v6 < 2; v6++) {
        loopback = v6 ? "::1" : "127.0.0.1";
        RUN(a_fresh_socket);
        RUN(a_dissolved_connection_is_reported_once);
        RUN(and_frees_a_port_that_was_not_named);
        RUN(and_ends_a_wait_to_connect);
        RUN(and_a_wait_to_read);
        RUN(a_port_that_is_bound_after_a_refusal_stays);
        RUN(a_closed_port_refuses);
        RUN(a_non_blocking_connect);
        RUN(half_close);
        RUN(every_byte_comes_before_the_end);
        RUN(resets);
        RUN(time_wait_holds_the_port);
        RUN(time_outs);
        RUN(edge_triggered_waits);
        RUN(options);
        RUN(shutdown_wakes_an_acceptor);
        RUN(a_shutdown_is_no_reply);
        RUN(a_refused_shutdown_counts);
        RUN_APART(no_descriptor_loses_no_connection);
    }
    RUN(a_close_lingers_and_an_exit_does_not);
    RUN(both_families_on_one_socket);
}
