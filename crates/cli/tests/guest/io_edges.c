// A socket that stays writable gives edge-triggered epoll a new edge whenever something that it sent is used up.
#include "check.h"
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>

static int has_edge(int set, int wait_ms) { return OK(epoll_wait(set, &(struct epoll_event){}, 1, wait_ms)); }

static int watch(int fd) {
    int set = OK(epoll_create1(0));
    OK(epoll_ctl(set, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLOUT | EPOLLET}));
    CHECK(has_edge(set, 0));
    return set;
}

static void each_message_that_a_unix_peer_reads(void) {
    for (const int *kind = (int[]){SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET, 0}; *kind; kind++) {
        int pair[2];
        char text[2];
        OK(socketpair(AF_UNIX, *kind, 0, pair));
        int set = watch(pair[0]);
        for (int i = 0; i < 3; i++) EQ(write(pair[0], "ab", 2), 2);
        for (int i = 0; i < 3; i++) {
            EQ(recv(pair[1], text, 2, MSG_PEEK), 2);
            CHECK(!has_edge(set, 0));
            EQ(read(pair[1], text, 2), 2);
            CHECK(has_edge(set, 0));
        }
    }
}

static void each_datagram_that_leaves(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int receiver = OK(socket(AF_INET, SOCK_DGRAM, 0)), sender = OK(socket(AF_INET, SOCK_DGRAM, 0)), set = watch(sender);
    OK(bind(receiver, &address, sizeof address));
    OK(getsockname(receiver, &address, &(socklen_t){sizeof address}));
    for (int i = 0; i < 3; i++) {
        EQ(sendto(sender, "a", 1, 0, &address, sizeof address), 1);
        CHECK(has_edge(set, 10000));
    }
}

int main(void) {
    RUN(each_message_that_a_unix_peer_reads);
    RUN(each_datagram_that_leaves);
}
