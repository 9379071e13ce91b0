// Listing one's own sockets, as `ss` and `lsof` do.
#include "sockets.h"
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/stat.h>
#include <sys/uio.h>

static char reply[8192] __attribute__((aligned(8)));

// Gives the body of the only answer, or NULL if there is none.
static void *ask(const void *query, size_t len, int flags) {
    int fd = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_SOCK_DIAG));
    struct nlmsghdr head = {NLMSG_LENGTH(len), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | flags}, *first = (void *)reply;
    OK(writev(fd, (struct iovec[]){{&head, sizeof head}, {(void *)query, len}}, 2));
    int left = OK(recv(fd, reply, sizeof reply, 0));
    close(fd);
    if (first->nlmsg_type == NLMSG_DONE) return NULL;
    EQ(first->nlmsg_type, SOCK_DIAG_BY_FAMILY);
    struct nlmsghdr *second = NLMSG_NEXT(first, left);
    CHECK(!NLMSG_OK(second, left) || second->nlmsg_type == NLMSG_DONE);
    return NLMSG_DATA(first);
}

static uint32_t inode_of(int fd) {
    struct stat status;
    OK(fstat(fd, &status));
    return status.st_ino;
}

// The socket in this state at this address of ours, which a filter picks.
static struct inet_diag_msg *find(Address at, int protocol, int state) {
    int is_v4 = at.any.sa_family == AF_INET;
    struct {
        struct inet_diag_req_v2 fixed;
        struct rtattr attribute;
        struct inet_diag_bc_op step;
        uint8_t family, prefix_len;
        int port;
        char ip[16];
    } query = {{at.any.sa_family, protocol, .idiag_states = 1 << state}, {32, INET_DIAG_REQ_BYTECODE},
               {INET_DIAG_BC_S_COND, 28, 32}, at.any.sa_family, is_v4 ? 32 : 128, ntohs(at.v4.sin_port)};
    memcpy(query.ip, is_v4 ? (void *)&at.v4.sin_addr : &at.v6.sin6_addr, is_v4 ? 4 : 16);
    return ask(&query, sizeof query, NLM_F_DUMP);
}

static void list_on(const char *ip) {
    int server = listening(SOCK_STREAM, address_of(ip, 0)), client = connected(SOCK_STREAM, name_of(server));
    EQ(poll(&(struct pollfd){server, POLLIN}, 1, 10000), 1);
    struct inet_diag_msg *found = find(name_of(server), IPPROTO_TCP, TCP_LISTEN);
    CHECK(found && found->idiag_inode == inode_of(server) && found->idiag_uid == geteuid() && found->idiag_rqueue == 1);
    found = find(name_of(server), IPPROTO_TCP, TCP_ESTABLISHED);
    CHECK(found && ntohs(found->id.idiag_dport) == port_of(client));
    CHECK(!find(name_of(client), IPPROTO_TCP, TCP_LISTEN));
}

static void tcp_sockets_are_picked_by_state_and_address(void) { list_on("127.0.0.1"), list_on("::1"); }

static void the_tables_have_linuxs_headings(void) {
    for (const char **path = (const char *[]){"/proc/net/tcp", "/proc/net/tcp6", NULL}; *path; path++) {
        CHECK(fgets(reply, sizeof reply, fopen(*path, "r")));
        printf("%.*s\n", (int)(strstr(reply, "inode") - reply), reply);
    }
}

static void a_unix_socket_names_its_peer(void) {
    int pair[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    struct unix_diag_req query = {AF_UNIX, .udiag_ino = inode_of(pair[0]), .udiag_show = UDIAG_SHOW_PEER, .udiag_cookie = {-1, -1}};
    struct unix_diag_msg *found = ask(&query, sizeof query, 0);
    struct rtattr *peer = (void *)(found + 1);
    CHECK(found->udiag_state == TCP_ESTABLISHED && found->udiag_type == SOCK_STREAM && peer->rta_type == UNIX_DIAG_PEER);
    EQ(*(uint32_t *)RTA_DATA(peer), inode_of(pair[1]));
}

int main(void) {
    RUN(tcp_sockets_are_picked_by_state_and_address);
    RUN(the_tables_have_linuxs_headings);
    RUN(a_unix_socket_names_its_peer);
}
