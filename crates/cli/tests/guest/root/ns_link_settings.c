// A setting of all links, or of new ones, reaches the links that it does on Linux.
#include "netlink.h"

static void show(const char *version, const char *name) {
    printf("%s %s:", version, name);
    for (const char **scope = (const char *[]){"all", "default", "lo", "old", "new", NULL}; *scope; scope++) {
        const char *path = format("/proc/sys/net/%s/conf/%s/%s", version, *scope, name);
        if (!access(path, F_OK)) printf(" %s %d", *scope, atoi(get(path)));
    }
    puts("");
}

static void write_to(const char *version, const char *scope, const char *name, int value) {
    PUT(format("/proc/sys/net/%s/conf/%s/%s", version, scope, name), "%d", value), show(version, name);
}

static void each_write_reaches_its_links(void) {
    const char *settings[][2] = {{"ipv4", "forwarding"}, {"ipv6", "forwarding"}, {"ipv6", "disable_ipv6"}, {"ipv6", "accept_ra"},
        {"ipv6", "autoconf"}, {"ipv6", "accept_redirects"}};
    for (unsigned nth = 0; nth < sizeof settings / sizeof *settings; nth++) {
        const char *version = settings[nth][0], *name = settings[nth][1];
        OK(unshare(CLONE_NEWNET)), OK(add_bridge("old"));
        write_to(version, "all", name, 0), write_to(version, "all", name, 1), write_to(version, "old", name, 0);
        write_to(version, "all", name, 1), write_to(version, "default", name, 0);
        OK(add_bridge("new"));
        write_to(version, "default", name, 1), write_to(version, "all", name, 0);
    }
}

static void a_router_takes_no_redirects(void) {
    OK(unshare(CLONE_NEWNET));
    write_to("ipv4", "all", "forwarding", 0), write_to("ipv4", "all", "forwarding", 1);
    EQ(atoi(get("/proc/sys/net/ipv4/conf/all/accept_redirects")), 0);
    write_to("ipv4", "all", "forwarding", 0);
    EQ(atoi(get("/proc/sys/net/ipv4/conf/all/accept_redirects")), 1);
}

int main(void) {
    RUN_APART(each_write_reaches_its_links);
    RUN_APART(a_router_takes_no_redirects);
}
