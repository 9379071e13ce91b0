//! Rules and moving addresses between members. Linux judges what they do inside one, in `guest/root/netfilter_*.c`.

use crate::support::{
    Scratch,
    members::{member, on_one_host_and_on, verdict_member},
};

const AT: &str = "at() { sleep $(($1 - $(cut -d. -f1 /proc/uptime))); }";

/// The client holds one connection to a backend open, through an address that only its own rules know.
#[test]
fn a_translated_connection_goes_on_in_each_fork_and_in_a_replay() {
    let client = r#"
import socket, subprocess, time
def run(command): print(subprocess.getoutput(command), flush=True)
run("iptables -t nat -A OUTPUT -d 10.96.0.1 -p tcp -j DNAT --to-destination 10.0.0.1:7")
time.sleep(2)
held = socket.create_connection(("10.96.0.1", 443))
run("iptables -t nat -R OUTPUT 1 -d 10.96.0.1 -p tcp -j DNAT --to-destination 10.0.0.1:8")
time.sleep(10)
held.send(b"still here")
print(held.recv(99).decode(), socket.socket().connect_ex(("10.96.0.1", 443)))
run("conntrack -L 2> /dev/null | grep -c 'ESTABLISHED.*dst=10.96.0.1.*src=10.0.0.1'")
"#;
    let server = member("server", &["busybox", "nc", "-ll", "-p", "7", "-e", "cat"]);
    let client = verdict_member("client", &["python3", "-c", client]);
    let episode = format!("fork_at = '8s'\n{server}{client}[[branch]]\nname = 'one'\n[[branch]]\nname = 'two'\n");
    on_one_host_and_on(2, &episode, |scratch| {
        for branch in ["episode.one", "episode.two"] {
            assert_eq!(scratch.stdout(branch, "client").trim(), "still here 111\n1");
        }
        scratch.lockstep(&["replay", "out/episode.two", "--out", "again"]).exits(0);
    });
}

#[test]
fn a_member_cuts_itself_off_with_its_own_rules() {
    let server =
        format!("{AT}; busybox httpd -h /etc; at 3; iptables -A INPUT -s client -j DROP; at 8; iptables -F; sleep 99");
    let client = format!("{AT}; for second in 2 4 9; do at $second; curl -s -m 2 server/hostname || echo $?; done");
    let scratch = Scratch::new();
    let members = [member("server", &["sh", "-ec", &server]), verdict_member("client", &["sh", "-ec", &client])];
    scratch.run(&members.concat(), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "client"), "server\n28\nserver\n");
}

#[test]
fn what_is_not_built_is_refused_and_counted() {
    let script = "! iptables -A INPUT -m owner --uid-owner 1 && ! nft 'add table t; add chain t c; add rule t c log'
        ! nft add table bridge t && ! ip address add 10.0.0.2/16 dev eth0 && ! ip address del 10.0.0.1/16 dev eth0
        nft list ruleset";
    let scratch = Scratch::new();
    let members = [verdict_member("first", &["sh", "-ec", script]), member("second", &["sleep", "9"])];
    scratch.run(&members.concat(), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "first"), "");
    let counted = scratch.report("episode")["unsupported_calls"].to_string();
    for what in
        ["iptables match owner", "nftables expression log", "netfilter family", "another member's", "taking away"]
    {
        assert!(counted.contains(what), "{what} is not in {counted}");
    }
}

#[test]
fn expired_connections_cost_no_warp() {
    let script = "iptables -A OUTPUT -m conntrack --ctstate INVALID -j DROP
        for port in $(seq 50); do echo | busybox nc -w 1 127.0.0.1 $port 2> /dev/null || busybox ping -c 1 -q 127.0.0.$port; done > /dev/null
        conntrack -C; sleep 1000; conntrack -C";
    let scratch = Scratch::new();
    scratch.run(&verdict_member("guest", &["sh", "-ec", script]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest"), "50\n0\n");
    assert!(scratch.report("episode")["warps"].as_u64().unwrap() < 10, "{}", scratch.report("episode"));
}

/// The client boots after the first holder has told everyone, and is cut off when the second one does.
#[test]
fn an_address_moves_between_members() {
    let take = "ip address add 10.0.0.100/16 dev eth0; ip address add fd00::100/64 dev eth0";
    let holder = |name, script: String| {
        member(name, &["sh", "-ec", &format!("{AT}; busybox httpd -h /etc; {script}; sleep 999")])
    };
    let ask = "for host in 10.0.0.100 [fd00::100]; do curl -gs -m 2 $host/hostname || echo $?; done";
    let client = format!("{AT}; for second in 2 12 22 60; do at $second; {ask}; done");
    let episode = [
        "fault = [{ at = '8s', kill = 'first' }, { at = '18s', partition = [['third'], ['client']] }, \
         { at = '19s', kill = 'second' }, { at = '22s', heal = true }]\n"
            .into(),
        holder("first", take.into()),
        holder("second", format!("at 10; {take}")),
        holder("third", format!("at 20; {take}")),
        verdict_member("client", &["sh", "-ec", &client]) + "start = '1s'\n",
    ];
    on_one_host_and_on(2, &episode.concat(), |scratch| {
        assert_eq!(scratch.stdout("episode", "client"), "first\nfirst\nsecond\nsecond\n28\n28\nthird\nthird\n");
    });
}

#[test]
fn a_full_table_takes_new_connections_only_when_old_ones_are_over() {
    let script = "iptables -A OUTPUT -m conntrack --ctstate INVALID -j DROP; busybox httpd -h /etc
        echo 2 > /proc/sys/net/netfilter/nf_conntrack_max
        for pause in 1 1 1 130; do sleep $pause; curl -s -m 2 127.0.0.1/hostname || echo $?; done";
    let scratch = Scratch::new();
    scratch.run(&verdict_member("guest", &["sh", "-ec", script]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest"), "guest\nguest\n28\nguest\n");
}
