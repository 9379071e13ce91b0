// Seeded nonsense in settings, TCP options, socket queries and mount attributes. Any answer will do, if the kernel goes on.
#include "netlink.h"
#include <glob.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/mount.h>

#define draw(bound) (random() % (bound))
#define PICK(list) list[draw(sizeof list / sizeof *list)]

static const long long NUMBERS[] = {0, 1, 2, 88, 127, 256, 4096, 32767, 65535, 65536, INT32_MAX, UINT32_MAX, INT64_MAX, -1};

static void isolate(void) { OK(unshare(CLONE_NEWNET)), OK(set_up("lo", 1)); }

// Whatever fails, both ends and the listener stay open.
static void exchange(int fds[3]) {
    static char data[100000];
    struct sockaddr_in name = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    for (int nth = 0; nth < 2; nth++) fds[nth] = OK(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    bind(fds[0], (void *)&name, sizeof name), listen(fds[0], 5), getsockname(fds[0], (void *)&name, &(socklen_t){sizeof name});
    connect(fds[1], (void *)&name, sizeof name), fds[2] = accept4(fds[0], NULL, NULL, SOCK_NONBLOCK);
    for (int round = 0; round < 4; round++) {
        setsockopt(fds[draw(3)], IPPROTO_TCP, 1 + draw(12), &PICK(NUMBERS), sizeof(int));
        send(fds[1], data, draw(sizeof data), MSG_NOSIGNAL), recv(fds[2], data, sizeof data, 0);
    }
}

static void connections_outlast_any_settings(void) {
    glob_t found;
    isolate();
    EQ(glob("/proc/sys/net/ipv4/[it][pc]*", 0, NULL, &found), 0);
    for (int round = 0, fds[3]; round < 500; round++) {
        const char *words[] = {"", " ", "-", ",", " 0x", "\xc3"};
        long long first = PICK(NUMBERS), second = PICK(NUMBERS);
        const char *between = PICK(words), *path = found.gl_pathv[draw(found.gl_pathc)];
        // Linux has more of them, and some reach beyond a namespace.
        if (strstr(path, "_retries") || strstr(path, "keepalive") || strstr(path, "port") || strstr(path, "_rmem") || strstr(path, "_wmem"))
            put(path, *between ? "%lld%s%lld" : "%lld", first, between, second), get(path);
        exchange(fds);
        for (int nth = 0; nth < 3; nth++) close(fds[nth]);
    }
}

static void each_query_is_answered(void) {
    static char reply[65536];
    isolate();
    exchange((int[3]){0});
    int fd = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_SOCK_DIAG));
    for (int round = 0; round < 1000; round++) {
        struct { struct nlmsghdr header; struct inet_diag_req_v2 query; struct nlattr attribute; unsigned char filter[32]; } request = {
            {sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_ACK | (draw(4) ? NLM_F_DUMP : 0)},
            {AF_INET, IPPROTO_TCP, draw(256), 0, ~0u},
            {4 + draw(33), INET_DIAG_REQ_BYTECODE}};
        for (int at = 0; at < 32; at++) request.filter[at] = (int[]){draw(13), 4 * draw(5), 4 * draw(5), draw(2)}[at % 4];
        if (!draw(4)) request.header.nlmsg_len = sizeof request.header + 4 * draw(20);
        OK(send(fd, &request, request.header.nlmsg_len, 0));
        OK(recv(fd, reply, sizeof reply, MSG_DONTWAIT));
        while (recv(fd, reply, sizeof reply, MSG_DONTWAIT) > 0) {}
    }
}

// Here Linux and the guest must agree.
static void attributes_are_taken_or_refused(void) {
    OK(unshare(CLONE_NEWNS)), OK(mkdir("changed", 0755)), OK(mount("t", "changed", "tmpfs", 0, ""));
    for (int round = 0; round < 300; round++) {
        unsigned long long bits[] = {0, 0, 1, 2, 0x10, 0x20, 0x70, 0x8f, 1 << 17, 1 << 18, 1 << 21, 1ull << 40}, attributes[5] = {0};
        for (int nth = 0; nth < 3; nth++) attributes[nth] = nth < 2 || !draw(3) ? PICK(bits) : 0;
        long sizes[] = {32, 32, 32, 40, 24, 5000};
        printf("%d ", syscall(SYS_mount_setattr, AT_FDCWD, "changed", 0, attributes, PICK(sizes)) ? errno : 0);
    }
}

int main(void) {
    RUN_APART(connections_outlast_any_settings);
    RUN_APART(each_query_is_answered);
    RUN_APART(attributes_are_taken_or_refused);
}
