// Helpers for the tests of network namespaces, which ask the kernel what `ip` would. Include this first.
#pragma once
#include "cgroups.h"
#include <arpa/inet.h>
#include <linux/rtnetlink.h>
#include <linux/veth.h>
#include <net/if.h>
#include <sys/socket.h>

#define NEW (NLM_F_CREATE | NLM_F_EXCL)
// Runs statements in another namespace.
#define IN(namespace, ...) ({ int home_ = OK(open("/proc/thread-self/ns/net", O_RDONLY)); \
    OK(setns(namespace, CLONE_NEWNET)); __VA_ARGS__; OK(setns(home_, CLONE_NEWNET)); close(home_); })
// Adds an attribute that holds what the statements add.
#define NEST(kind, ...) ({ struct rtattr *nest_ = attribute(kind, "", 0); __VA_ARGS__; nest_->rta_len = end_of_request() - (char *)nest_; })

static struct { struct nlmsghdr header; char body[1024]; } request;

static inline char *end_of_request(void) { return (char *)&request + request.header.nlmsg_len; }

static inline void append(const void *bytes, int len) {
    memcpy(end_of_request(), bytes, len);
    request.header.nlmsg_len += NLMSG_ALIGN(len);
}

static inline void begin(int kind, int flags, const void *fixed, int len) {
    memset(&request, 0, sizeof request);
    request.header = (struct nlmsghdr){NLMSG_HDRLEN, kind, flags | NLM_F_REQUEST | NLM_F_ACK};
    append(fixed, len);
}

static inline struct rtattr *attribute(int kind, const void *value, int len) {
    struct rtattr *start = (void *)end_of_request();
    append(&(struct rtattr){RTA_LENGTH(len), kind}, sizeof *start);
    append(value, len);
    return start;
}

static inline void number(int kind, int value) { attribute(kind, &value, sizeof value); }

static inline void text(int kind, const char *value) { attribute(kind, value, strlen(value) + 1); }

static inline int family_of(const char *ip) { return strchr(ip, ':') ? AF_INET6 : AF_INET; }

static inline void ip(int kind, const char *spelled) {
    char bytes[16];
    EQ(inet_pton(family_of(spelled), spelled, bytes), 1);
    attribute(kind, bytes, family_of(spelled) == AF_INET ? 4 : 16);
}

// Sends the request, and shows each answer to `each`. Fails as a system call does.
static inline int ask(void (*each)(struct nlmsghdr *)) {
    static char answers[32768];
    int fd = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
    OK(send(fd, &request, request.header.nlmsg_len, 0));
    for (;;) {
        int len = OK(recv(fd, answers, sizeof answers, 0));
        for (struct nlmsghdr *answer = (void *)answers; NLMSG_OK(answer, len); answer = NLMSG_NEXT(answer, len)) {
            if (answer->nlmsg_type >= NLMSG_MIN_TYPE) each(answer);
            else return close(fd), (errno = -*(int *)NLMSG_DATA(answer)) ? -1 : 0;
        }
    }
}

static inline void *find(struct nlmsghdr *message, int fixed_len, int kind) {
    int len = NLMSG_PAYLOAD(message, fixed_len);
    for (struct rtattr *each = NLMSG_DATA(message) + fixed_len; RTA_OK(each, len); each = RTA_NEXT(each, len))
        if (each->rta_type == kind) return RTA_DATA(each);
    return NULL;
}

static inline void begin_link(int kind, int flags, const char *name, int up) {
    begin(kind, flags, &(struct ifinfomsg){.ifi_flags = up > 0, .ifi_change = up >= 0}, sizeof(struct ifinfomsg));
    text(IFLA_IFNAME, name);
}

static inline int set_up(const char *name, int up) { return begin_link(RTM_NEWLINK, 0, name, up), ask(NULL); }

static inline int set(const char *name, int kind, int value) { return begin_link(RTM_SETLINK, 0, name, -1), number(kind, value), ask(NULL); }

static inline int delete_link(const char *name) { return begin_link(RTM_DELLINK, 0, name, -1), ask(NULL); }

static inline int add_bridge(const char *name) {
    begin_link(RTM_NEWLINK, NEW, name, -1);
    NEST(IFLA_LINKINFO, text(IFLA_INFO_KIND, "bridge"));
    return ask(NULL);
}

// The peer is made in that namespace, unless it is -1.
static inline int add_pair(const char *name, const char *peer, int namespace) {
    begin_link(RTM_NEWLINK, NEW, name, -1);
    NEST(IFLA_LINKINFO, text(IFLA_INFO_KIND, "veth"); NEST(IFLA_INFO_DATA, NEST(VETH_INFO_PEER,
        append(&(struct ifinfomsg){0}, sizeof(struct ifinfomsg)); text(IFLA_IFNAME, peer);
        if (namespace != -1) number(IFLA_NET_NS_FD, namespace))));
    return ask(NULL);
}

static inline int address(int kind, const char *link, const char *own, int prefix) {
    struct ifaddrmsg fixed = {family_of(own), prefix, IFA_F_NODAD, 0, if_nametoindex(link)};
    begin(kind, kind == RTM_NEWADDR ? NEW : 0, &fixed, sizeof fixed);
    return ip(IFA_LOCAL, own), ip(IFA_ADDRESS, own), ask(NULL);
}

// A route of this type, through a gateway or a link if they are given.
static inline int route(int kind, int flags, int type, const char *to, int prefix, const char *gateway, const char *link) {
    int scope = kind == RTM_DELROUTE ? RT_SCOPE_NOWHERE : link && !gateway ? RT_SCOPE_LINK : RT_SCOPE_UNIVERSE;
    struct rtmsg fixed = {family_of(to), prefix, .rtm_table = RT_TABLE_MAIN, .rtm_scope = scope, .rtm_type = type,
                          .rtm_protocol = kind == RTM_NEWROUTE ? RTPROT_BOOT : 0};
    begin(kind, flags, &fixed, sizeof fixed);
    ip(RTA_DST, to);
    if (gateway) ip(RTA_GATEWAY, gateway);
    if (link) number(RTA_OIF, if_nametoindex(link));
    return ask(NULL);
}

static inline int add_route(const char *to, int prefix, const char *gateway, const char *link) {
    return route(RTM_NEWROUTE, NEW, RTN_UNICAST, to, prefix, gateway, link);
}

// A descriptor, which is all that keeps the namespace alive.
static inline int new_namespace(void) {
    int home = OK(open("/proc/thread-self/ns/net", O_RDONLY));
    OK(unshare(CLONE_NEWNET));
    int made = OK(open("/proc/thread-self/ns/net", O_RDONLY));
    OK(setns(home, CLONE_NEWNET));
    return close(home), made;
}

// Joins a new namespace to this one, whose end gets `name`.
static inline int add_pod(const char *name, const char *own, int prefix) {
    int pod = new_namespace();
    OK(add_pair(name, "eth0", pod)), OK(set_up(name, 1));
    IN(pod, OK(set_up("lo", 1)); OK(set_up("eth0", 1)); OK(address(RTM_NEWADDR, "eth0", own, prefix)));
    return pod;
}
