// Unix sockets of all three kinds.
#include "sockets.h"
#include <stddef.h>
#include <sys/stat.h>

static char buffer[1 << 16];

// A leading @ makes the name abstract.
static Address named(const char *name) {
    Address a = {.local = {AF_UNIX}, .len = offsetof(struct sockaddr_un, sun_path) + strlen(name) + (*name != '@')};
    strcpy(a.local.sun_path, name);
    if (*name == '@') a.local.sun_path[0] = 0;
    return a;
}

static int fresh(int type) { return OK(socket(AF_UNIX, type, 0)); }

static void paths(void) {
    FAILS(connect_to(fresh(SOCK_STREAM), named("door")), ENOENT);
    int listener = bound(SOCK_STREAM, named("door"));
    struct stat status;
    OK(stat("door", &status));
    CHECK(S_ISSOCK(status.st_mode));
    CHECK(same(name_of(listener), named("door")));
    FAILS(bind_to(fresh(SOCK_STREAM), named("door")), EADDRINUSE);
    FAILS(connect_to(fresh(SOCK_STREAM), named("door")), ECONNREFUSED);
    FAILS(connect_to(fresh(SOCK_DGRAM), named("door")), EPROTOTYPE);
    OK(listen(listener, 0));
    OK(rename("door", "gate"));
    int client = connected(SOCK_STREAM, named("gate"));
    WRITES(client, "early");
    FAILS(connect_to(fresh(SOCK_STREAM | SOCK_NONBLOCK), named("gate")), EAGAIN);
    pid_t patient = CHILD(close(listener), connected(SOCK_STREAM, named("gate")));
    int server = OK(accept(listener, NULL, NULL));
    EQ(wait_status(patient), 0);
    READS(server, "early");
    CHECK(same(name_of(server), named("door")));
    EQ(name_of(client).len, sizeof(sa_family_t));
    EQ(option(server, SOL_SOCKET, SO_PEERCRED), getpid());
    EQ(option(OK(accept(listener, NULL, NULL)), SOL_SOCKET, SO_PEERCRED), patient);
    close(listener);
    FAILS(connect_to(fresh(SOCK_STREAM), named("gate")), ECONNREFUSED);
}

static void abstract_names(void) {
    int listener = listening(SOCK_SEQPACKET, (Address){.local = {AF_UNIX}, .len = sizeof(sa_family_t)});
    Address at = name_of(listener);
    EQ(at.len, sizeof(sa_family_t) + 6);
    FAILS(bind_to(fresh(SOCK_SEQPACKET), at), EADDRINUSE);
    int client = connected(SOCK_SEQPACKET, at);
    close(listener);
    FAILS(read(client, buffer, 1), ECONNRESET);
    FAILS(connect_to(fresh(SOCK_SEQPACKET), at), ECONNREFUSED);
}

static void closing(void) {
    for (int packets = 0; packets < 2; packets++) {
        int type = packets ? SOCK_SEQPACKET : SOCK_STREAM, ends[2];
        EQ(events(fresh(type)), POLLOUT | POLLHUP);
        OK(socketpair(AF_UNIX, type, 0, ends));
        WRITES(ends[0], "ab");
        WRITES(ends[0], "c");
        OK(shutdown(ends[0], SHUT_WR));
        EQ(events(ends[1]), POLLIN | POLLOUT | POLLRDHUP);
        EQ(readable_bytes(ends[1]), 3);
        if (packets) READS(ends[1], "ab"), READS(ends[1], "c"); else READS(ends[1], "abc");
        READS(ends[1], "");
        WRITES(ends[1], "unread");
        close(ends[0]);
        EQ(events(ends[1]), POLLIN | POLLOUT | POLLERR | POLLHUP | POLLRDHUP);
        FAILS(read(ends[1], buffer, 1), ECONNRESET);
        READS(ends[1], "");
        FAILS(send(ends[1], "x", 1, MSG_NOSIGNAL), EPIPE);
    }
}

static void a_full_buffer_blocks_until_it_is_read(void) {
    for (int datagrams = 0; datagrams < 2; datagrams++) {
        int ends[2];
        long total = 1000;
        OK(socketpair(AF_UNIX, datagrams ? SOCK_DGRAM : SOCK_STREAM, 0, ends));
        for (long sent; (sent = send(ends[0], buffer, 1000, MSG_DONTWAIT)) > 0;) total += sent;
        EQ(events(ends[0]), 0);
        pid_t writer = CHILD(EQ(write(ends[0], buffer, 1000), 1000));
        sleep_ms(10);
        while (total > 0) total -= OK(read(ends[1], buffer, sizeof buffer));
        EQ(wait_status(writer), 0);
        EQ(events(ends[0]), POLLOUT);
    }
}

static void datagrams(void) {
    int a = bound(SOCK_DGRAM, named("a")), b = bound(SOCK_DGRAM, named("b")), nameless = connected(SOCK_DGRAM, named("a"));
    FAILS(write(a, "x", 1), ENOTCONN);
    OK(connect_to(b, named("a")));
    WRITES(b, "x");
    WRITES(nameless, "y");
    Address from = {.len = sizeof from.local};
    EQ(recvfrom(a, buffer, 9, 0, &from.any, &from.len), 1);
    CHECK(same(from, named("b")));
    EQ(recvfrom(a, buffer, 9, 0, &from.any, &from.len), 1);
    EQ(from.len, 0);
    FAILS(connect_to(nameless, named("b")), EPERM);
    close(a);
    FAILS(write(b, "x", 1), ECONNREFUSED);
    FAILS(write(b, "x", 1), ENOTCONN);
}

static int send_rights(int to, const int *fds, int count) {
    struct cmsghdr control[4] = {{CMSG_LEN(count * sizeof *fds), SOL_SOCKET, SCM_RIGHTS}};
    memcpy(CMSG_DATA(control), fds, count * sizeof *fds);
    return sendmsg(to, &(struct msghdr){NULL, 0, &(struct iovec){"r", 1}, 1, control, control->cmsg_len, 0}, 0);
}

static void rights(void) {
    int ends[2], pipe_ends[2], got;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    OK(pipe(pipe_ends));
    FAILS(send_rights(ends[0], (int[]){999}, 1), EBADF);
    WRITES(ends[0], "<");
    EQ(send_rights(ends[0], (int[]){pipe_ends[1], pipe_ends[1]}, 2), 1);
    WRITES(ends[0], ">");
    EQ(send_rights(ends[0], &pipe_ends[1], 1), 1);
    close(pipe_ends[1]);

    struct cmsghdr control[4];
    struct msghdr message = {NULL, 0, &(struct iovec){buffer, 9}, 1, control, CMSG_LEN(sizeof got), 0};
    EQ(recvmsg(ends[1], &message, MSG_CMSG_CLOEXEC), 2);
    EQ(message.msg_flags & MSG_CTRUNC, MSG_CTRUNC);
    memcpy(&got, CMSG_DATA(control), sizeof got);
    EQ(fcntl(got, F_GETFD), FD_CLOEXEC);
    WRITES(got, "through");
    close(got);
    READS(pipe_ends[0], "through");
    EQ(events(pipe_ends[0]), 0);
    close(ends[1]);
    READS(pipe_ends[0], "");
}

static void credentials(void) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    OK(set_option(ends[1], SOL_SOCKET, SO_PASSCRED, 1));
    pid_t sender = CHILD(WRITES(ends[0], "child"));
    EQ(wait_status(sender), 0);
    WRITES(ends[0], "parent");
    struct cmsghdr control[4];
    struct ucred sent;
    EQ(recvmsg(ends[1], &(struct msghdr){NULL, 0, &(struct iovec){buffer, 99}, 1, control, sizeof control, 0}, 0), 5);
    memcpy(&sent, CMSG_DATA(control), sizeof sent);
    CHECK(control->cmsg_type == SCM_CREDENTIALS && sent.pid == sender && sent.uid == getuid());
}

static void shutdowns(void) {
    int ends[2], lone = OK(socket(AF_UNIX, SOCK_DGRAM, 0)), listener = listening(SOCK_STREAM, named("shut"));
    OK(shutdown(lone, SHUT_RDWR));
    FAILS(recv(lone, buffer, 1, MSG_DONTWAIT), EAGAIN);
    EQ(recv(lone, buffer, 1, 0), 0);
    FAILS(write(lone, "x", 1), EPIPE);

    OK(shutdown(listener, SHUT_RD));
    FAILS(accept(listener, NULL, NULL), EINVAL);
    OK(fcntl(listener, F_SETFL, O_NONBLOCK));
    FAILS(accept(listener, NULL, NULL), EAGAIN);

    // A peer that closed with packets unread is reported once, before anything else.
    for (int sending = 0; sending < 2; sending++) {
        OK(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends));
        WRITES(ends[0], "unread");
        WRITES(ends[1], "last");
        OK(close(ends[1]));
        FAILS(sending ? send(ends[0], "x", 1, MSG_NOSIGNAL) : read(ends[0], buffer, 9), ECONNRESET);
        READS(ends[0], "last");
        EQ(read(ends[0], buffer, 9), 0);
    }
}

int main(void) {
    RUN(paths);
    RUN(abstract_names);
    RUN(closing);
    RUN(a_full_buffer_blocks_until_it_is_read);
    RUN(datagrams);
    RUN(rights);
    RUN(credentials);
    RUN(shutdowns);
}
