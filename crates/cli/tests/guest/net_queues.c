// What waits in sockets: more than a buffer holds, from several senders, or in a ring.
#include "sockets.h"
#include <sys/file.h>

enum { LARGE = 1 << 20 };
static char buffer[LARGE];

static void tcp_pair(int ends[2], int receive_buffer) {
    int listener = listening(SOCK_STREAM, address_of("127.0.0.1", 0));
    if (receive_buffer) OK(set_option(listener, SOL_SOCKET, SO_RCVBUF, receive_buffer));
    ends[0] = connected(SOCK_STREAM, name_of(listener)), ends[1] = OK(accept(listener, NULL, NULL));
    close(listener);
}

// What one read gives, while a child writes this much in pieces. The stream stays open.
static int read_once(int ends[2], int len, int piece, int flags) {
    pid_t writer = CHILD(for (int done = 0; done < len; done += piece) EQ(write(ends[0], buffer, piece), piece));
    int got = OK(recv(ends[1], buffer, len, flags));
    kill(writer, SIGKILL), wait_status(writer);
    close(ends[0]), close(ends[1]);
    return got;
}

static void a_read_can_wait_for_more_than_the_buffers_hold(void) {
    int ends[2];
    tcp_pair(ends, 0);
    EQ(read_once(ends, LARGE, LARGE, MSG_WAITALL | MSG_TRUNC), LARGE);
    tcp_pair(ends, 65536), OK(set_option(ends[1], SOL_SOCKET, SO_RCVLOWAT, LARGE));
    CHECK(read_once(ends, LARGE, LARGE, 0) >= 65536);
    for (int small = 0; small < 2; small++) {
        int len = small ? 4000 : LARGE;
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)), OK(set_option(ends[1], SOL_SOCKET, SO_RCVLOWAT, len));
        EQ(read_once(ends, len, small ? 10 : len, 0), len);
    }
}

// Without waiting, a stream would refuse the second message too, unless that is empty.
static void a_batch_ends_at_a_message_that_went_in_part(void) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    struct mmsghdr batch[2] = {{{.msg_iov = &(struct iovec){buffer, LARGE}, .msg_iovlen = 1}}};
    EQ(sendmmsg(ends[0], batch, 2, MSG_DONTWAIT), 1);
    CHECK(batch[0].msg_len < LARGE);
}

static void the_last_socket_that_was_bound_gets_all(void) {
    int sharers[3];
    for (int i = 0; i < 3; i++) sharers[i] = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(bind_to(sharers[2], address_of("127.0.0.1", 0)));
    for (int i = 0; i < 3; i++) OK(set_option(sharers[i], SOL_SOCKET, SO_REUSEADDR, 1));
    OK(bind_to(sharers[0], name_of(sharers[2]))), OK(bind_to(sharers[1], name_of(sharers[2])));
    for (int i = 0; i < 20; i++) {
        int sender = connected(SOCK_DGRAM, name_of(sharers[2]));
        WRITES(sender, "x");
        await(sharers[1], POLLIN);
        READS(sharers[1], "x");
    }
}

static void each_sender_of_datagrams_has_its_own_buffer(void) {
    int server = bound(SOCK_DGRAM, (Address){.local = {AF_UNIX}, .len = sizeof(sa_family_t)});
    int large = connected(SOCK_DGRAM, name_of(server)), small = connected(SOCK_DGRAM, name_of(server));
    while (send(large, buffer, 150000, MSG_DONTWAIT) > 0) {}
    EQ(errno, EAGAIN);
    CHECK(events(small) & POLLOUT);
    EQ(send(small, "x", 1, MSG_DONTWAIT), 1);
}

static void one_stalled_receiver_holds_up_sends_to_all(void) {
    Address unnamed = {.local = {AF_UNIX}, .len = sizeof(sa_family_t)};
    int stalled = bound(SOCK_DGRAM, unnamed), sender = OK(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    Address slow = name_of(stalled), healthy = name_of(bound(SOCK_DGRAM, unnamed));
    while (sendto(sender, buffer, 50000, 0, (void *)&slow.local, slow.len) > 0) {}
    FAILS(sendto(sender, "x", 1, 0, (void *)&healthy.local, healthy.len), EAGAIN);
    CHECK(!(events(sender) & POLLOUT));
    pid_t waiter = CHILD(close(stalled); EQ(poll(&(struct pollfd){sender, POLLOUT}, 1, 100000), 1));
    await_sleep(waiter);
    OK(close(stalled));
    EQ(wait_status(waiter), 0);
    EQ(sendto(sender, "x", 1, 0, (void *)&healthy.local, healthy.len), 1);
}

static void a_full_sender_learns_nothing_of_its_receiver(void) {
    int ends[2];
    Address nobody = {.local = {AF_UNIX, "nobody"}, .len = sizeof nobody.local};
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
    while (write(ends[0], buffer, 50000) > 0) {}
    OK(shutdown(ends[1], SHUT_RD));
    FAILS(write(ends[0], "x", 1), EAGAIN);
    FAILS(sendto(ends[0], "x", 1, 0, (void *)&nobody.local, nobody.len), EAGAIN);
    while (read(ends[1], buffer, 1) > 0) {}
    FAILS(write(ends[0], "x", 1), EPIPE);
    FAILS(sendto(ends[0], "x", 1, 0, (void *)&nobody.local, nobody.len), ENOENT);
}

static void a_refused_datagram_empties_its_senders_queue(void) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
    CHECK(write(ends[1], "x", 1) == 1 && !close(ends[1]));
    FAILS(write(ends[0], "x", 1), ECONNREFUSED);
    FAILS(read(ends[0], buffer, 1), EAGAIN);
}

static void a_wait_for_all_ends_where_the_credentials_change(void) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    OK(set_option(ends[0], SOL_SOCKET, SO_PASSCRED, 1));
    EQ(wait_status(CHILD(EQ(write(ends[1], "a", 1), 1))), 0);
    EQ(write(ends[1], "b", 1), 1);
    EQ(recv(ends[0], buffer, 2, MSG_WAITALL), 1);
}

static void a_disconnect_gives_up_a_port_that_was_not_asked_for(void) {
    struct sockaddr_in own;
    int fd = connected(SOCK_DGRAM, address_of("127.0.0.1", 9));
    OK(connect(fd, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)));
    OK(getsockname(fd, (void *)&own, &(socklen_t){sizeof own}));
    EQ(own.sin_port, 0);
}

// It is timed against one sender, and by CPU time, so that a busy machine does not matter.
static void reads_cost_no_more_for_many_senders(void) {
    long long took[2];
    for (int many = 0; many < 2; many++) {
        int server = bound(SOCK_DGRAM, (Address){.local = {AF_UNIX}, .len = sizeof(sa_family_t)}), senders[500], count = 0;
        do senders[count] = connected(SOCK_DGRAM, name_of(server));
        while (send(senders[count], "x", 1, MSG_DONTWAIT) == 1 && ++count < (many ? 500 : 1));
        took[many] = -now_ns(CLOCK_THREAD_CPUTIME_ID);
        for (int i = 0; i < 20000; i++) CHECK(read(server, buffer, 1) == 1 && write(senders[i % count], "x", 1) == 1);
        took[many] += now_ns(CLOCK_THREAD_CPUTIME_ID);
    }
    CHECK(took[1] < 10 * took[0]);
}

static void a_datagram_socket_that_leaves_its_peer_drops_what_is_unread(void) {
    int ends[2], other = bound(SOCK_DGRAM, (Address){.local = {AF_UNIX}, .len = sizeof(sa_family_t)});
    Address to = name_of(other);
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
    while (write(ends[0], buffer, 1000) > 0) continue;
    OK(connect_to(ends[1], to));
    FAILS(read(ends[1], buffer, 1), EAGAIN);
    FAILS(sendto(ends[0], "x", 1, 0, &to.any, to.len), ECONNRESET);
    EQ(sendto(ends[0], "x", 1, 0, &to.any, to.len), 1);
}

static void a_waiting_writer_hears_of_its_peers_end_without_a_signal(void) {
    for (int closes = 0; closes < 2; closes++) {
        int ends[2];
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
        while (send(ends[0], buffer, 1000, MSG_DONTWAIT) > 0) continue;
        pid_t writer = CHILD(signal(SIGPIPE, SIG_DFL), close(ends[1]); FAILS(write(ends[0], "x", 1), closes ? ECONNRESET : EPIPE));
        await_sleep(writer);
        OK(closes ? close(ends[1]) : shutdown(ends[1], SHUT_RD));
        EQ(wait_status(writer), 0);
        FAILS(send(ends[0], "x", 1, MSG_NOSIGNAL), EPIPE);
    }
}

static void pass(int by, int fd) {
    struct cmsghdr control[2] = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}};
    memcpy(CMSG_DATA(control), &fd, sizeof fd);
    EQ(sendmsg(by, &(struct msghdr){NULL, 0, &(struct iovec){"r", 1}, 1, control, control->cmsg_len, 0}, 0), 1);
}

static int take(int from) {
    struct cmsghdr control[2] = {};
    EQ(recvmsg(from, &(struct msghdr){NULL, 0, &(struct iovec){buffer, 1}, 1, control, sizeof control, 0}, MSG_DONTWAIT), 1);
    EQ(control->cmsg_type, SCM_RIGHTS);
    return *(int *)CMSG_DATA(control);
}

// Sends a pipe's writing end, and gives its reading end.
static int pass_a_pipe(int by) {
    int ends[2];
    OK(pipe(ends));
    pass(by, ends[1]), close(ends[1]);
    return ends[0];
}

// Linux looks for rings whenever a Unix socket closes.
static void await_closing(int pipe) {
    for (int tries = 0; !poll(&(struct pollfd){pipe}, 1, 10); tries++) {
        CHECK(tries < 3000);
        close(OK(socket(AF_UNIX, SOCK_STREAM, 0)));
    }
}

static void a_ring_closes_once_nobody_can_reach_it(void) {
    int ring[2], door[2], listener = listening(SOCK_STREAM, (Address){.local = {AF_UNIX}, .len = sizeof(sa_family_t)});
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ring)), OK(socketpair(AF_UNIX, SOCK_STREAM, 0, door));
    pass(ring[0], ring[0]), pass(ring[1], ring[1]), pass(door[0], ring[0]);
    int in_ring = pass_a_pipe(ring[0]);
    close(ring[0]), close(ring[1]);
    // A listener waits in a connection that it has yet to accept.
    int client = connected(SOCK_STREAM, name_of(listener)), in_backlog = pass_a_pipe(client);
    pass(client, listener);
    close(client), close(listener);
    await_closing(in_backlog);
    EQ(events(in_ring), 0);
    int first = take(door[1]), second = take(first);
    pass(second, second);
    close(first), close(second);
    await_closing(in_ring);
}

int main(void) {
    RUN(a_read_can_wait_for_more_than_the_buffers_hold);
    RUN(a_batch_ends_at_a_message_that_went_in_part);
    RUN(the_last_socket_that_was_bound_gets_all);
    RUN(each_sender_of_datagrams_has_its_own_buffer);
    RUN(one_stalled_receiver_holds_up_sends_to_all);
    RUN(a_full_sender_learns_nothing_of_its_receiver);
    RUN(a_refused_datagram_empties_its_senders_queue);
    RUN(a_wait_for_all_ends_where_the_credentials_change);
    RUN(a_disconnect_gives_up_a_port_that_was_not_asked_for);
    RUN_APART(reads_cost_no_more_for_many_senders);
    RUN(a_datagram_socket_that_leaves_its_peer_drops_what_is_unread);
    RUN(a_waiting_writer_hears_of_its_peers_end_without_a_signal);
    RUN(a_ring_closes_once_nobody_can_reach_it);
}
