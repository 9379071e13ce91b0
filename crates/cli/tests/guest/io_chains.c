// Things that set off one another without end must not use up the kernel's stack.
#include "check.h"
#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

static void closing_a_socket_closes_all_those_inside_it(void) {
    int ends[2], pair[2];
    OK(pipe(ends));
    int last = ends[1];
    for (int i = 0; i < 900; i++) {
        struct { struct cmsghdr header; int fd; } rights = {{CMSG_LEN(sizeof last), SOL_SOCKET, SCM_RIGHTS}, last};
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
        OK(sendmsg(pair[0], &(struct msghdr){NULL, 0, &(struct iovec){"x", 1}, 1, &rights, sizeof rights}, 0));
        close(last), close(pair[0]);
        last = pair[1];
    }
    EQ(poll(&(struct pollfd){ends[0], POLLIN}, 1, 0), 0);
    close(last);
    EQ(read(ends[0], pair, 1), 0);
}

static void ignore(int signal) {}

static void a_signalfd_that_asks_for_signals_sets_off_no_storm(void) {
    int fd = OK(signalfd(-1, &(sigset_t){}, 0));
    signal(SIGRTMIN, ignore);
    OK(fcntl(fd, F_SETOWN, getpid()));
    OK(fcntl(fd, F_SETSIG, SIGRTMIN));
    OK(fcntl(fd, F_SETFL, O_ASYNC));
    raise(SIGRTMIN);
}

static void a_route_request_with_thousands_of_attributes_is_answered(void) {
    static struct { struct nlmsghdr header; struct rtmsg route; struct rtattr empty[20000], last; char address[32]; } request;
    request.header = (struct nlmsghdr){sizeof request, RTM_GETROUTE, NLM_F_REQUEST};
    request.route.rtm_family = AF_INET;
    for (int i = 0; i < 20000; i++) request.empty[i].rta_len = sizeof(struct rtattr);
    request.last = (struct rtattr){RTA_LENGTH(sizeof request.address), RTA_DST};
    int fd = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
    EQ(write(fd, &request, sizeof request), sizeof request);
    CHECK(read(fd, &request, sizeof request) > 0);
}

int main(void) {
    RUN(closing_a_socket_closes_all_those_inside_it);
    RUN(a_signalfd_that_asks_for_signals_sets_off_no_storm);
    RUN(a_route_request_with_thousands_of_attributes_is_answered);
}
