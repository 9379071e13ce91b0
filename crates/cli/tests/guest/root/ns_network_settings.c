// The settings of /proc/sys/net act, each on its own namespace.
#include "netlink.h"
#include <netinet/tcp.h>
#include <poll.h>

#define NET "/proc/sys/net/"

static struct sockaddr_in port_7(const char *ip) { return (struct sockaddr_in){AF_INET, htons(7), {inet_addr(ip)}}; }

static int option(int fd, int level, int name) {
    int value;
    OK(getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}));
    return value;
}

static int stream(int flags) { return OK(socket(AF_INET, SOCK_STREAM | flags, 0)); }

static int listener(void) {
    int fd = stream(0);
    OK(bind(fd, (void *)(struct sockaddr_in[]){port_7("0.0.0.0")}, sizeof(struct sockaddr_in))), OK(listen(fd, 100));
    return fd;
}

static int dial(int fd, const char *ip) { return connect(fd, (void *)(struct sockaddr_in[]){port_7(ip)}, sizeof(struct sockaddr_in)); }

static void isolate(void) { OK(unshare(CLONE_NEWNET)), OK(set_up("lo", 1)); }

static int last_peer;

// Connects to another namespace over a pair of links. Gives the other end too.
static int connect_out(int *accepted) {
    int peer = last_peer = new_namespace(), fd = stream(0), listening;
    OK(add_pair("near", "far", peer)), OK(set_up("near", 1)), OK(address(RTM_NEWADDR, "near", "10.9.0.1", 24));
    int own = OK(open("/proc/self/ns/net", O_RDONLY));
    OK(setns(peer, 0)), OK(set_up("far", 1)), OK(address(RTM_NEWADDR, "far", "10.9.0.2", 24));
    listening = listener();
    OK(setns(own, 0)), OK(dial(fd, "10.9.0.2"));
    *accepted = OK(accept(listening, NULL, NULL));
    return fd;
}

static void times_out(int fd, long long least_ms, long long most_ms) {
    long long began = now_ns(CLOCK_MONOTONIC);
    FAILS(read(fd, &(char){0}, 1), ETIMEDOUT);
    long long ms = (now_ns(CLOCK_MONOTONIC) - began) / MS;
    if (ms < least_ms || ms > most_ms) FAIL("it took %lld ms", ms);
}

static void defaults_and_bad_values(void) {
    isolate();
    const char *names[] = {"core/somaxconn", "ipv4/ip_local_port_range", "ipv4/ip_local_reserved_ports", "ipv4/tcp_fin_timeout",
        "ipv4/tcp_congestion_control", "ipv4/tcp_keepalive_intvl", "ipv4/tcp_keepalive_probes", "ipv4/tcp_keepalive_time",
        "ipv4/tcp_notsent_lowat", "ipv4/tcp_orphan_retries", "ipv4/tcp_retries2", "ipv4/tcp_slow_start_after_idle",
        "ipv4/tcp_syn_retries", "ipv4/tcp_synack_retries", "ipv4/tcp_syncookies", "ipv4/tcp_tw_reuse"};
    for (unsigned nth = 0; nth < sizeof names / sizeof *names; nth++) {
        const char *path = format(NET "%s", names[nth]), *value = strdup(get(path));
        printf("%s %s", names[nth], value), PUT(path, "%s", value);
    }
    FAILS(put(NET "ipv4/tcp_retries2", "256"), EINVAL), FAILS(put(NET "ipv4/tcp_retries2", "many"), EINVAL);
    FAILS(put(NET "ipv4/tcp_syn_retries", "0"), EINVAL), FAILS(put(NET "ipv4/tcp_rmem", "0 0 0"), EINVAL);
    FAILS(put(NET "ipv4/ip_local_port_range", "5000 4000"), EINVAL), FAILS(put(NET "ipv4/ip_local_port_range", "80 90"), EINVAL);
    FAILS(put(NET "ipv4/ip_local_reserved_ports", "9-8"), EINVAL), FAILS(put(NET "ipv4/tcp_congestion_control", "none"), ENOENT);
}

static void new_sockets_take_their_namespaces_settings(void) {
    int outer = stream(0);
    isolate();
    PUT(NET "ipv4/tcp_rmem", "4096 50000 60000"), PUT(NET "ipv4/tcp_wmem", "4096 30000 40000");
    PUT(NET "ipv4/tcp_keepalive_time", "11"), PUT(NET "ipv4/tcp_fin_timeout", "12"), PUT(NET "ipv4/tcp_congestion_control", "reno");
    for (int *fd = (int[]){outer, stream(0), 0}; *fd; fd++) {
        char name[16];
        OK(getsockopt(*fd, SOL_TCP, TCP_CONGESTION, name, &(socklen_t){sizeof name}));
        printf("%d %d %d %d %s\n", option(*fd, SOL_SOCKET, SO_RCVBUF), option(*fd, SOL_SOCKET, SO_SNDBUF),
               option(*fd, SOL_TCP, TCP_KEEPIDLE), option(*fd, SOL_TCP, TCP_LINGER2), name);
    }
    int accepted, fd = connect_out(&accepted);
    EQ(option(fd, SOL_SOCKET, SO_SNDBUF), 40000), EQ(option(fd, SOL_TCP, TCP_MAXSEG), 1448);
}

static void the_limit_on_buffers_can_be_raised(void) {
    for (int nth = 0; nth < 2; nth++) {
        int fd = OK(socket(nth ? AF_UNIX : AF_INET, SOCK_DGRAM, 0));
        PUT(NET "core/rmem_max", "%d", 1000000 + nth);
        OK(setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &(int){5000000}, sizeof(int)));
        EQ(option(fd, SOL_SOCKET, SO_RCVBUF), 2000000 + 2 * nth);
    }
}

static void ports_come_from_the_range(void) {
    isolate();
    PUT(NET "ipv4/ip_local_port_range", "5000 5004"), PUT(NET "ipv4/ip_local_reserved_ports", "5003,5000-5001,5004");
    READS(NET "ipv4/ip_local_reserved_ports", "5000-5001,5003-5004\n");
    listener();
    struct sockaddr_in own;
    int fd = stream(0);
    OK(dial(fd, "127.0.0.1")), OK(getsockname(fd, (void *)&own, &(socklen_t){sizeof own}));
    EQ(ntohs(own.sin_port), 5002);
    FAILS(dial(stream(0), "127.0.0.1"), EADDRNOTAVAIL);
}

static void somaxconn_bounds_a_backlog(void) {
    isolate();
    PUT(NET "core/somaxconn", "1");
    listener();
    for (int nth = 0; nth < 3; nth++) {
        int fd = stream(SOCK_NONBLOCK);
        dial(fd, "127.0.0.1");
        EQ(poll(&(struct pollfd){fd, POLLOUT}, 1, 100), nth < 2);
    }
}

static void keep_alive_and_retries_can_be_shortened(void) {
    isolate();
    PUT(NET "ipv4/tcp_keepalive_time", "2"), PUT(NET "ipv4/tcp_keepalive_intvl", "1"), PUT(NET "ipv4/tcp_keepalive_probes", "3");
    PUT(NET "ipv4/tcp_retries2", "3");
    listener();
    int idle = stream(0), busy = stream(0);
    OK(dial(idle, "127.0.0.1")), OK(dial(busy, "127.0.0.1"));
    OK(setsockopt(idle, SOL_SOCKET, SO_KEEPALIVE, &(int){1}, sizeof(int)));
    OK(set_up("lo", 0));
    pid_t writer = CHILD(EQ(write(busy, "x", 1), 1); times_out(busy, 6400, 7000));
    times_out(idle, 4900, 5500);
    EQ(wait_status(writer), 0);
}

static void a_datagram_that_may_not_be_cut_must_fit(void) {
    static char data[1473];
    isolate();
    connect_out(&(int){0});
    int fd = OK(socket(AF_INET, SOCK_DGRAM, 0));
    struct sockaddr_in to = port_7("10.9.0.2");
    OK(sendto(fd, data, 1473, 0, (void *)&to, sizeof to));
    OK(setsockopt(fd, SOL_IP, IP_MTU_DISCOVER, &(int){IP_PMTUDISC_DO}, sizeof(int)));
    OK(sendto(fd, data, 1472, 0, (void *)&to, sizeof to));
    FAILS(sendto(fd, data, 1473, 0, (void *)&to, sizeof to), EMSGSIZE);
}

// Sends a datagram to a closed port, and says whether a refusal came.
static int is_refused(const char *ip) {
    int fd = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(dial(fd, ip)), OK(send(fd, "x", 1, 0));
    return OK(poll(&(struct pollfd){fd, POLLIN, 0}, 1, 2000));
}

static void another_host_gets_only_a_burst_of_errors(void) {
    isolate();
    int own = OK(open("/proc/self/ns/net", O_RDONLY)), accepted;
    connect_out(&accepted);
    READS(NET "ipv4/icmp_ratelimit", "1000\n");
    PUT(NET "ipv4/icmp_ratelimit", "10000");
    for (int nth = 0; nth < 9; nth++) CHECK(is_refused("127.0.0.1"));
    OK(setns(last_peer, 0));
    for (int nth = 0; nth < 6; nth++) CHECK(is_refused("10.9.0.1"));
    CHECK(!is_refused("10.9.0.1"));
    OK(setns(own, 0)), PUT(NET "ipv4/icmp_ratelimit", "0"), OK(setns(last_peer, 0));
    CHECK(is_refused("10.9.0.1"));
}

static void fast_open_can_be_switched_off(void) {
    isolate(), listener();
    struct sockaddr_in to = port_7("127.0.0.1");
    PUT(NET "ipv4/tcp_fastopen", "2");
    FAILS(sendto(stream(0), "x", 1, MSG_FASTOPEN, (void *)&to, sizeof to), EOPNOTSUPP);
}

int main(void) {
    RUN_APART(fast_open_can_be_switched_off);
    RUN_APART(defaults_and_bad_values);
    RUN_APART(new_sockets_take_their_namespaces_settings);
    RUN_APART(the_limit_on_buffers_can_be_raised);
    RUN_APART(ports_come_from_the_range);
    RUN_APART(somaxconn_bounds_a_backlog);
    RUN_APART(keep_alive_and_retries_can_be_shortened);
    RUN_APART(a_datagram_that_may_not_be_cut_must_fit);
    RUN_APART(another_host_gets_only_a_burst_of_errors);
}
