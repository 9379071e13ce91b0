// nftables' transactions, listings, sets and NAT, through the real `nft`.
#include "netfilter.h"
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_acct.h>
#include <linux/netfilter/nfnetlink_conntrack.h>

static void a_batch_is_all_or_nothing(void) {
    OK(unshare(CLONE_NEWNET));
    nft("add table ip t { comment \"kept\"; }\nadd chain ip t a\nadd chain ip t b\nadd rule ip t a counter jump b comment \"why\"");
    refused("add chain ip t c\nflush chain ip t a\nadd rule ip t missing drop");
    feed("nft --check -f", "delete table ip t");
    refused("delete chain ip t b"), refused("create chain ip t a"), refused("delete table ip6 t");
    nft("add chain ip t in { type filter hook input priority 5; policy drop; }\nadd rule ip t in jump a");
    refused("add rule ip t a jump in"), refused("add rule ip t b dnat to 10.0.0.1");
    // Linux has named a loop by two errors over time.
    CHECK(!try("nft add rule ip t b goto a 2> /dev/null"));
    nft("rename chain ip t b c\ninsert rule ip t a tcp dport 1 accept\nadd rule ip t a tcp dport 3 accept");
    nft("insert rule ip t a index 2 tcp dport 2 accept"), nft("replace rule ip t a handle 3 udp dport 1-9 goto c");
    sh("nft list ruleset; nft delete rule ip t a handle 3; nft delete chain ip t c; nft list chains; nft flush ruleset; nft list ruleset");
    OK(setuid(1000));
    CHECK(!try("nft list ruleset 2> /dev/null"));
}

static void sets_are_listed_as_they_were_made(void) {
    OK(unshare(CLONE_NEWNET));
    nft("table inet t {\n"
        " set nets { type ipv4_addr; flags interval; elements = { 10.0.0.0/8, 11.0.0.0/8, 192.168.1.5 comment \"one\" }; }\n"
        " set pairs { type ipv4_addr . inet_service; flags interval; elements = { 10.0.0.0/8 . 80-90 }; }\n"
        " set small { type inet_service; size 2; elements = { 1, 2 }; }\n"
        " set brief { type ipv6_addr; flags timeout; timeout 1h; }\n"
        " map marks { type inet_service : mark; elements = { 80 : 5, * : 6 }; }\n"
        " chain a { }\n"
        " map ways { type inet_proto . inet_service : verdict; elements = { tcp . 80 : goto a, udp . 53 : drop }; }\n"
        " chain b { meta l4proto . th dport vmap @ways; ip saddr != @nets tcp dport { 1, 5-7 } meta mark set tcp dport map @marks;\n"
        "  ct state { new, established } limit rate 5/minute burst 2 packets reject with icmpx admin-prohibited; }\n"
        "}");
    refused("add element inet t small { 3 }"), refused("delete element inet t small { 3 }"), refused("create element inet t small { 1 }");
    refused("delete chain inet t a"), refused("delete set inet t nets"), nft("delete element inet t nets { 11.0.0.0/8 }");
    nft("add element inet t brief { ::5 timeout 1s }");
    sleep_ms(1100);
    sh("nft list ruleset; nft get element inet t small { 2 }; nft --json list set inet t small | cut -d '}' -f 3-");
    nft("flush map inet t ways\ndelete chain inet t a\nflush chain inet t b\ndelete set inet t nets");
    sh("nft list sets");
}

// In the shape of kube-proxy's rules.
static void services(void) {
    build_router();
    nft("table ip k {\n"
        " set seen { type ipv4_addr; flags dynamic, timeout; timeout 20s; }\n"
        " chain mark-it { meta mark set meta mark or 0x4000; }\n"
        " chain to1 { ip saddr 10.9.1.2 jump mark-it; meta l4proto { tcp, udp } dnat to 10.9.1.2:80; }\n"
        " chain to2 { update @seen { ip saddr }; meta l4proto tcp dnat to 10.9.2.2:80; }\n"
        " chain both { ip saddr @seen goto to2; numgen inc mod 2 vmap { 0 : goto to1, 1 : goto to2 }; }\n"
        " chain outside { jump mark-it; goto to1; }\n"
        " chain refuse { reject; }\n"
        " map ips { type ipv4_addr . inet_proto . inet_service : verdict; elements = { 10.96.0.1 . tcp . 443 : goto to1,\n"
        "  10.96.0.1 . udp . 53 : goto to1, 10.96.0.2 . tcp . 443 : goto both }; }\n"
        " map empty { type ipv4_addr : verdict; elements = { 10.96.0.3 : goto refuse }; }\n"
        " chain every { ip daddr . meta l4proto . th dport vmap @ips; fib daddr type local tcp dport 3000 goto outside;\n"
        "  ip daddr 10.96.0.4 udp dport 53 dnat to 10.9.1.2:81; ip daddr 10.96.0.5 tcp dport 1 redirect to :80; }\n"
        " chain pre { type nat hook prerouting priority -100; jump every; }\n"
        " chain out { type nat hook output priority -100; jump every; }\n"
        " chain post { type nat hook postrouting priority 100; meta mark & 0x4000 == 0 return; masquerade fully-random; }\n"
        " chain check { ct state new ip daddr vmap @empty; ct state new ip daddr 10.96.0.0/16 drop; }\n"
        " chain forward { type filter hook forward priority 0; jump check; }\n"
        " chain output { type filter hook output priority 0; jump check; }\n"
        "}");
    for (int kind = TCP; kind <= UDP; kind++) {
        int from[] = {pods[0], pods[1], router};
        for (int at = 0; at < 3; at++) probe(from[at], kind, "10.96.0.1", kind == TCP ? 443 : 53);
        probe(pods[0], kind, "10.96.0.3", 80), probe(router, kind, "10.96.0.3", 80);
        probe(pods[0], kind, "10.96.0.9", 80), probe(router, kind, "10.96.0.9", 80);
    }
    probe(pods[0], TCP, "10.9.0.1", 3000), probe(router, TCP, "10.9.0.1", 3000);
    // The backend's refusal must come back under the Service's address.
    probe(pods[0], UDP, "10.96.0.4", 53), probe(router, UDP, "10.96.0.4", 53);
    probe(pods[0], TCP, "10.96.0.5", 1), probe(router, TCP, "10.96.0.5", 1);
    connections();
    for (int round = 0; round < 5; round++) {
        probe(pods[0], TCP, "10.96.0.2", 443);
        if (round == 3) sleep_ms(21000);
    }
}

// Each hook counts the first packets that it sees, by their links.
static void packets_meet_the_hooks_in_order(void) {
    build_router();
    nft("add table inet t");
    const char *hooks[] = {"prerouting", "input", "forward", "output", "postrouting"};
    for (int at = 0; at < 5; at++) {
        nft(format("add chain inet t %1$s { type filter hook %1$s priority 0; }\n"
                   "add rule inet t %1$s udp dport 80 iifname pod0 counter\nadd rule inet t %1$s udp dport 80 oifname \"pod*\" counter\n"
                   "add rule inet t %1$s udp dport 80 iif lo counter", hooks[at]));
    }
    nft("add chain inet t early { type filter hook forward priority -1; }\nadd rule inet t early ip6 daddr fd09:2::2 udp dport 80 drop");
    probe(pods[0], UDP, "10.9.1.2", 80), probe(pods[0], UDP, "fd09:1::2", 80), probe(pods[0], UDP, "fd09:2::2", 80);
    probe(pods[0], UDP, "10.9.0.1", 80), probe(router, UDP, "10.9.1.2", 80), probe(router, UDP, "127.0.0.1", 80);
    sh("nft list ruleset");
    nft("add table inet t { flags dormant; }");
    probe(pods[0], UDP, "fd09:2::2", 80);
}

static void rejections(void) {
    build_router();
    nft("table inet t { chain f { type filter hook forward priority 0; tcp dport 1 reject with tcp reset; th dport 2 reject;\n"
        " th dport 3 reject with icmpx admin-prohibited; th dport 4 reject with icmpx no-route; }\n"
        " chain n { type nat hook prerouting priority 0; ip6 daddr fd96::1 th dport 5 dnat ip6 to fd09:1::2; meta l4proto udp ip6 daddr fd96::2 dnat ip6 to [fd09:1::2]:80; }\n"
        " chain s { type nat hook postrouting priority 0; ct status dnat snat ip6 to fd09:2::1; }\n}");
    for (int port = 1; port <= 4; port++) {
        for (int kind = TCP; kind <= UDP; kind++) probe(pods[0], kind, "10.9.1.2", port), probe(pods[0], kind, "fd09:1::2", port);
    }
    probe(pods[0], UDP, "fd96::1", 5), probe(pods[0], TCP, "fd96::1", 5), probe(pods[0], UDP, "fd96::2", 7);
}

// Seconds left of each connection, rounded up to tens.
static void lifetimes(void) {
    sh("conntrack -L 2> /dev/null | awk '{ print $1, int(($3 + 9) / 10) * 10, $4 ~ /=/ ? \"\" : $4, /ASSURED/, /UNREPLIED/ }' | sort");
}

static void connections_are_remembered_for_a_time(void) {
    build_router();
    nft("table ip t { chain f { type filter hook forward priority 0; ct state invalid counter drop; tcp dport 9 ct mark set 7; }\n}");
    int stream = client_in(pods[0], TCP, "10.9.2.2"), datagrams = client_in(pods[0], UDP, "10.9.1.2");
    puts(exchange(stream, "10.9.2.2", 80)), puts(exchange(datagrams, "10.9.1.2", 80));
    probe(pods[0], TCP, "10.9.1.2", 80), probe(pods[0], TCP, "10.9.1.2", 9), probe(pods[0], UDP, "10.9.1.2", 9);
    lifetimes(), connections();
    sleep_ms(11000);
    puts(exchange(datagrams, "10.9.1.2", 80));
    sleep_ms(20000);
    lifetimes();
    READS("/proc/sys/net/netfilter/nf_conntrack_count", "3\n");
    sh("conntrack -D -p udp > /dev/null; ! conntrack -D -p udp; conntrack -F");
    // One that has been forgotten is picked up in the middle.
    PUT("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established", "500");
    EQ(write(stream, "!", 1), 1);
    sleep_ms(300);
    lifetimes();
    sh("conntrack -F; nft list ruleset");
    PUT("/proc/sys/net/netfilter/nf_conntrack_tcp_loose", "0");
    EQ(write(stream, "!", 1), 1);
    sh("conntrack -C");
}

// Sends the request, and prints the kind and flags of each answer, up to an acknowledgement or the end of a list.
static void print_answers(void) {
    static char answers[32768];
    int fd = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER));
    OK(send(fd, &request, request.header.nlmsg_len, 0));
    for (;;) {
        int len = OK(recv(fd, answers, sizeof answers, 0));
        for (struct nlmsghdr *answer = (void *)answers; NLMSG_OK(answer, len); answer = NLMSG_NEXT(answer, len)) {
            if (answer->nlmsg_type < NLMSG_MIN_TYPE) return (void)printf("ends with %d\n", *(int *)NLMSG_DATA(answer));
            printf("%#x %s\n", answer->nlmsg_type, answer->nlmsg_flags & NLM_F_MULTI ? "as a part" : "alone");
        }
    }
}

// What kube-proxy and later versions of `conntrack` ask, and the tools here do not.
static void counters_and_filtered_lists(void) {
    struct nfgenmsg fixed = {AF_INET};
    build_router();
    for (int step = 0; step < 4; step++) {
        begin(NFNL_SUBSYS_ACCT << 8 | (step % 2 ? NFNL_MSG_ACCT_NEW : NFNL_MSG_ACCT_GET), step % 2 ? NLM_F_CREATE : 0, &fixed, sizeof fixed);
        text(NFACCT_NAME, "dropped"), print_answers();
    }
    nft("table ip t { chain f { type filter hook forward priority 0; ct state new accept; }\n}");
    probe(pods[0], UDP, "10.9.1.2", 80), probe(pods[0], UDP, "10.9.2.2", 80), probe(pods[0], TCP, "10.9.2.2", 80);
    for (int parts = 2; parts <= 10; parts += 8) {
        begin(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET, NLM_F_DUMP, &fixed, sizeof fixed);
        NEST(CTA_TUPLE_ORIG | NLA_F_NESTED, NEST(CTA_TUPLE_IP | NLA_F_NESTED, ip(CTA_IP_V4_DST, "10.9.2.2"));
             NEST(CTA_TUPLE_PROTO | NLA_F_NESTED, attribute(CTA_PROTO_NUM, &(char){IPPROTO_UDP}, 1)));
        NEST(CTA_FILTER | NLA_F_NESTED, number(CTA_FILTER_ORIG_FLAGS, parts));
        print_answers();
    }
}

// Two clients with one port are told apart behind one address.
static void masquerading_keeps_a_port_if_it_can(void) {
    build_router();
    nft("table ip t { chain n { type nat hook postrouting priority 100; oif pod2 masquerade; }\n}");
    for (int index = 0; index < 2; index++) {
        int fd = client_in(pods[index], UDP, "10.9.2.2");
        OK(bind(fd, endpoint("0.0.0.0", 5000)->ai_addr, sizeof(struct sockaddr_in)));
        puts(exchange(fd, "10.9.2.2", 80));
    }
    sh("conntrack -L 2> /dev/null | grep -c dport=5000");
    IN(pods[0], sh("/bin/busybox ping -c 1 10.9.2.2 | grep -o '1 packets rec'"));
    sh("conntrack -L -p icmp 2> /dev/null | grep -o 'dst=[0-9.]*'");
}

// The answer of a pod on the same bridge is translated back only if the bridge shows it to the rules.
static void bridges_show_packets_to_the_rules(void) {
    OK(setns(router = new_namespace(), 0)), OK(set_up("lo", 1)), OK(add_bridge("br")), OK(set_up("br", 1));
    OK(address(RTM_NEWADDR, "br", "10.9.0.1", 24)), PUT("/proc/sys/net/ipv4/ip_forward", "1");
    for (int index = 0; index < 2; index++) {
        char name[8];
        sprintf(name, "pod%d", index);
        pods[index] = add_pod(name, format("10.9.0.%d", index + 2), 24);
        OK(set(name, IFLA_MASTER, if_nametoindex("br")));
        IN(pods[index], OK(add_route("0.0.0.0", 0, "10.9.0.1", NULL)));
        serve(pods[index], name);
    }
    nft("table ip t { chain n { type nat hook prerouting priority 0; ip daddr 10.96.0.1 dnat to 10.9.0.3; }\n"
        " chain s { type nat hook postrouting priority 0; ip saddr 10.9.0.3 ip daddr 10.9.0.3 masquerade; }\n"
        " chain f { type filter hook forward priority 0; iif br oif br udp dport 80 ct status & dnat == 0 drop; }\n}");
    sleep_ms(1000);
    probe(pods[0], TCP, "10.96.0.1", 80), probe(pods[0], UDP, "10.9.0.3", 80), probe(pods[1], TCP, "10.96.0.1", 80);
    begin_link(RTM_NEWLINK, 0, "pod1", -1);
    NEST(IFLA_LINKINFO, text(IFLA_INFO_SLAVE_KIND, "bridge"); NEST(IFLA_INFO_SLAVE_DATA, attribute(IFLA_BRPORT_MODE, "\1", 1)));
    OK(ask(NULL));
    probe(pods[1], TCP, "10.96.0.1", 80);
    PUT("/proc/sys/net/bridge/bridge-nf-call-iptables", "0");
    probe(pods[0], UDP, "10.96.0.1", 80), probe(pods[0], UDP, "10.9.0.3", 80);
}

int main(void) {
    RUN_APART(a_batch_is_all_or_nothing);
    RUN_APART(sets_are_listed_as_they_were_made);
    RUN_APART(services);
    RUN_APART(packets_meet_the_hooks_in_order);
    RUN_APART(rejections);
    RUN_APART(connections_are_remembered_for_a_time);
    RUN_APART(counters_and_filtered_lists);
    RUN_APART(masquerading_keeps_a_port_if_it_can);
    RUN_APART(bridges_show_packets_to_the_rules);
}
