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

/// A chain's outcome is kept for packets that its rules cannot tell apart.
#[test]
fn packets_that_differ_in_one_thing_are_judged_and_counted_apart() {
    let script = r#"
import os, socket, subprocess
def passes(to="127.0.0.1", port=7, mark=0, size=1):
    with socket.socket(type=socket.SOCK_DGRAM) as own, socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind((to, port))
        own.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, mark)
        try: return own.sendto(bytes(size), (to, port)) > 0
        except PermissionError: return False
odd = {"-d 127.0.0.2": {"to": "127.0.0.2"}, "-p udp --dport 8": {"port": 8}, "-m mark --mark 1": {"mark": 1}}
rules = {f"iptables -F; iptables -A OUTPUT; iptables -A OUTPUT {match} -j DROP": it for match, it in odd.items()}
rules["iptables -F; nft 'add rule filter OUTPUT counter; add rule filter OUTPUT ip length 30 counter drop'"] = {"size": 2}
for command, packet in rules.items():
    os.system(command)
    assert [passes(**it) for it in [{}, packet] * 3] == [True, False] * 3, command
    print(subprocess.getoutput("nft list ruleset | grep -o 'packets [0-9]*' | xargs"))
"#;
    let scratch = Scratch::new();
    scratch.run(&verdict_member("guest", &["python3", "-c", script]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest"), "packets 6 packets 3\n".repeat(4));
}

#[test]
fn what_is_not_built_is_refused_and_counted() {
    let script = "! iptables -A INPUT -m ttl --ttl-eq 1 && ! nft 'add table t; add chain t c; add rule t c log'
        ! nft add table bridge t && ! ip address add 10.0.0.2/16 dev eth0 && ! ip address del 10.0.0.1/16 dev eth0
        nft list ruleset";
    let scratch = Scratch::new();
    let members = [verdict_member("first", &["sh", "-ec", script]), member("second", &["sleep", "9"])];
    scratch.run(&members.concat(), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "first"), "");
    let counted = scratch.report("episode")["unsupported_calls"].to_string();
    for what in ["iptables match ttl", "nftables expression log", "netfilter family", "another member's", "taking away"]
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
        for held in 0 1 1 0; do
            if [ $held = 1 ]; then sleep 20 | busybox nc 127.0.0.1 80 & sleep 1; else wait; fi
            curl -s -m 2 127.0.0.1/hostname || echo $?
        done";
    let scratch = Scratch::new();
    scratch.run(&verdict_member("guest", &["sh", "-ec", script]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest"), "guest\nguest\n28\nguest\n");
}

#[test]
fn a_full_table_takes_new_connections_once_idle_ones_have_expired() {
    let script = "iptables -A OUTPUT -m conntrack --ctstate INVALID -j DROP; busybox httpd -h /etc
        cd /proc/sys/net/netfilter; echo 2 > nf_conntrack_max; echo 10 > nf_conntrack_tcp_timeout_established
        for held in 1 2; do sleep 40 | busybox nc 127.0.0.1 80 & done
        for pause in 1 10; do sleep $pause; curl -s -m 2 127.0.0.1/hostname || echo $?; done";
    let scratch = Scratch::new();
    scratch.run(&verdict_member("guest", &["sh", "-ec", script]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest"), "28\nguest\n");
}

/// Three members run this, after `ME` and helpers for the moving address `V`.
fn failover(script: &str, faults: &str) -> Scratch {
    let script = format!(
        r#"
import socket, subprocess, time
V, ME = "10.0.0.100", int(socket.gethostname()[1])
def at(second): time.sleep(max(0, second - time.monotonic()))
def ip(verb): subprocess.run(["ip", "address", verb, V + "/16", "dev", "eth0"], check=True)
{script}"#
    );
    let scratch = Scratch::new();
    scratch.run(&(verdict_member("n", &["python3", "-c", &script]) + "count = 3\n" + faults), &[]).exits(0);
    scratch
}

#[test]
fn a_connection_follows_an_address_to_or_from_its_own_member() {
    let script = r#"
listener = socket.create_server(("", 80))
if ME == 0: ip("add")
at(10); held = socket.create_connection((V, 80), 5, (f"10.0.0.{ME + 1}", 0)); at(20)
if ME < 2: ip("add" if ME else "del")
at(30); held.send(b"request")
try: held.recv(9)
except OSError as error: print(error.strerror)
at(40)"#;
    let scratch = failover(script, "");
    for member in ["n0", "n1", "n2"] {
        assert_eq!(scratch.stdout("episode", member), "Connection reset by peer\n", "{member}");
    }
}

/// The old holder keeps the address, and its answers come last or first.
#[test]
fn traffic_stays_with_a_holder_that_answers() {
    let script = r#"
own = socket.socket(type=socket.SOCK_DGRAM); own.bind(("", 9)); own.settimeout(100)
if ME < 2:
    at(10 * ME); ip("add")
    try:
        while True: own.sendto(b"%d" % ME, own.recvfrom(9)[1])
    except TimeoutError: exit()
for second in range(20, 200): at(second); own.sendto(b"?", (V, 9)); assert own.recv(9) == b"1", second"#;
    for slow in ["n0", "n1"] {
        failover(script, &format!("[[fault]]\nat = '0s'\nlink = {{ from = '{slow}', to = 'n2', latency = '5ms' }}\n"));
    }
}

#[test]
fn tracked_connections_count_against_memory_until_they_expire() {
    let script = r#"
import socket, subprocess, time
subprocess.run("iptables -A OUTPUT -m conntrack --ctstate NEW -j ACCEPT".split(), check=True)
with open("/proc/sys/net/netfilter/nf_conntrack_max", "w") as most: most.write("262144")
own = socket.socket(type=socket.SOCK_DGRAM); own.bind(("", 9))
def track(flows):
    for n in range(flows): own.sendto(b"", (f"127.{1 + (n >> 16)}.{n >> 8 & 255}.{n & 255}", 9))
def available(): return int(open("/proc/meminfo").read().split("MemAvailable:")[1].split()[0]) >> 10
track(30_000); held = available(); time.sleep(60)
print(available() - held >= 8, flush=True)
track(200_000)"#;
    let scratch = Scratch::new();
    scratch.run(&(verdict_member("guest", &["python3", "-c", script]) + "memory = '32MiB'\n"), &[]).exits(1);
    assert_eq!(scratch.stdout("episode", "guest"), "True\n");
    assert_eq!(scratch.report("episode")["exit_codes"]["guest"], 137);
}
