// iptables' matches and targets, through the real `iptables-nft`.
#include "netfilter.h"

static void rules_are_found_counted_and_deleted(void) {
    build_router();
    sh("i=iptables-nft; $i -N MINE; ! $i -N MINE; $i -A INPUT -p udp -s 10.9.0.0/24 -m comment --comment 'a b' -j MINE\n"
       "$i -A MINE -p udp --dport 80 -j DROP; $i -C MINE -p udp --dport 80 -j DROP; ! $i -C MINE -p udp --dport 81 -j DROP\n"
       "$i -X MINE 2> /dev/null || echo it is in use; $i -P FORWARD DROP");
    probe(pods[0], UDP, "10.9.0.1", 80), probe(pods[1], UDP, "10.9.1.1", 80), probe(pods[0], UDP, "10.9.1.2", 80);
    sh("iptables-nft -L MINE -n -v; iptables-nft-save | grep -v '^#' | sed 's/ \\[.*//'; iptables-nft -D MINE -p udp --dport 80 -j DROP");
    probe(pods[0], UDP, "10.9.0.1", 80);
    sh("i=iptables-nft; $i -E MINE OURS; $i -I OUTPUT -p udp -j DROP; $i -S");
    probe(router, UDP, "10.9.0.2", 80);
    sh("i=iptables-nft; $i -F; $i -X; $i -S");
}

// In the shape of kube-proxy's rules, and of those for a `hostPort`.
static void services(void) {
    build_router();
    feed("iptables-nft-restore --noflush --counters",
         "*filter\n-A FORWARD -m conntrack --ctstate INVALID -j DROP\n-A FORWARD -m conntrack --ctstate NEW -d 10.96.0.3 -j REJECT\n"
         "-A FORWARD -p tcp -m conntrack --ctstate DNAT --ctorigdst 10.96.0.0/24 --ctorigdstport 444 -j REJECT --reject-with tcp-reset\n"
         "-A FORWARD -d 10.96.0.4 -j REJECT --reject-with icmp-host-prohibited\nCOMMIT\n"
         "*nat\n:ALL - [0:0]\n:BOTH - [0:0]\n:MARK-IT - [0:0]\n:TO1 - [0:0]\n:TO2 - [0:0]\n-A PREROUTING -j ALL\n-A OUTPUT -j ALL\n"
         "-A POSTROUTING -s 10.9.2.2 -j SNAT --to-source 10.9.0.1\n"
         "-A POSTROUTING -m mark ! --mark 0x4000/0x4000 -j RETURN\n-A POSTROUTING -j MARK --xor-mark 0x4000\n"
         "-A POSTROUTING -j MASQUERADE --random-fully\n-A MARK-IT -j MARK --or-mark 0x4000\n"
         "-A ALL -d 10.96.0.1 -p tcp -m multiport --dports 440:444,8443 -j TO1\n-A ALL -d 10.96.0.2 -j BOTH\n"
         "-A ALL -m iprange --dst-range 10.96.0.5-10.96.0.6 -p udp -j REDIRECT --to-ports 80\n"
         "-A ALL -m addrtype --dst-type LOCAL -p tcp --dport 3000 -j MARK-IT\n-A ALL -m addrtype --dst-type LOCAL -p tcp --dport 3000 -j TO1\n"
         "-A BOTH -m recent --name two --rcheck --seconds 20 --reap -j TO2\n-A BOTH -m statistic --mode random --probability 0 -j TO2\n"
         "-A BOTH -m statistic --mode nth --every 2 --packet 0 -j TO1\n-A BOTH -m statistic --mode random --probability 1 -j TO2\n"
         "-A TO1 -s 10.9.1.2 -j MARK-IT\n-A TO1 -p tcp -j DNAT --to-destination 10.9.1.2:80\n"
         "-A TO2 -m recent --name two --set -p tcp -j DNAT --to-destination 10.9.2.2:80\nCOMMIT\n");
    for (int index = 0; index < 3; index++) probe(pods[index], TCP, "10.96.0.1", 443);
    probe(pods[0], TCP, "10.96.0.1", 444), probe(pods[0], TCP, "10.96.0.3", 80), probe(pods[0], TCP, "10.96.0.4", 80);
    probe(pods[0], UDP, "10.96.0.4", 80), probe(pods[0], UDP, "10.96.0.6", 53), probe(pods[0], TCP, "10.9.0.1", 3000);
    probe(router, TCP, "127.0.0.1", 3000);
    PUT("/proc/sys/net/ipv4/conf/pod1/route_localnet", "1");
    probe(router, TCP, "127.0.0.1", 3000);
    for (int round = 0; round < 5; round++) {
        probe(pods[0], TCP, "10.96.0.2", 443);
        if (round == 3) sleep_ms(21000);
    }
    sh("iptables-nft-save | grep '^-'");
}

static void marks_and_the_sixth_version(void) {
    build_router();
    feed("ip6tables-nft-restore",
         "*raw\n-A PREROUTING -p udp --dport 80 -s fd09:2::2 -j CT --notrack\nCOMMIT\n"
         "*mangle\n-A PREROUTING -p tcp --syn -s fd09::2 -j CONNMARK --set-mark 5\n-A PREROUTING -j CONNMARK --restore-mark\nCOMMIT\n"
         "*filter\n-A FORWARD -m conntrack --ctstate UNTRACKED -j REJECT --reject-with icmp6-adm-prohibited\n"
         "-A FORWARD -m connmark --mark 5 -m mark --mark 5 -j ACCEPT\n-A FORWARD -m state --state ESTABLISHED -j ACCEPT\n"
         "-A FORWARD -p udp -m limit --limit 1/hour --limit-burst 2 -j ACCEPT\n-A FORWARD -j REJECT\nCOMMIT\n"
         "*nat\n-A PREROUTING -d fd96::1 -p tcp -j DNAT --to-destination [fd09:1::2]:80\n-A POSTROUTING -p udp -j MASQUERADE\nCOMMIT\n");
    probe(pods[0], TCP, "fd96::1", 443), probe(pods[2], TCP, "fd96::1", 443), probe(pods[2], UDP, "fd09:1::2", 80);
    for (int round = 0; round < 3; round++) probe(pods[0], UDP, "fd09:1::2", 80);
    sh("iptables-nft -A INPUT -p icmp --icmp-type echo-request -i pod0 -j DROP");
    for (int index = 0; index < 2; index++) IN(pods[index], sh("/bin/busybox ping -c 1 -W 1 10.9.2.1 | grep -o '. packets rec'"));
    // A socket's own mark.
    sh("iptables-nft -A OUTPUT -m mark --mark 9 -j REJECT");
    for (int kind = TCP; kind <= UDP; kind++) {
        int fd = client_in(router, kind, "10.9.1.2");
        OK(setsockopt(fd, SOL_SOCKET, SO_MARK, &(int){9}, sizeof(int)));
        puts(exchange(fd, "10.9.1.2", 80));
    }
}

int main(void) {
    RUN_APART(rules_are_found_counted_and_deleted);
    RUN_APART(services);
    RUN_APART(marks_and_the_sixth_version);
}
